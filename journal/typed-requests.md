# Typed requests

Only calls that are new in 0.5.0 are typed; the conversion of the others, described here, was not kept. An absent field is now zero, [so that releases can mix](protocol-3.md).

**The problem.** About 50 calls were a method's name and a JSON object, written out at both ends. A node once filled a `PendingIngest` with
only the two fields that its caller sent. Its layout stayed empty, and ingests dealt extents to the wrong disks with no error.

| Option | Judgement |
|---|---|
| Protobuf | Every field has a default, so the same fault compiles. It also adds a generator |
| Plain structs with nlohmann's macros | An aggregate may leave members out. The warning for that is off here, and `T{}` escapes it anyway |
| A wrapper without a default round each field | It keeps designated initialisers, but every handler must unwrap every field |
| **A macro that writes the only constructor** | A missing argument does not compile. A structured binding in the macro catches a member that it does not list |

The price is positional arguments: two strings or two flags can be swapped. Flags are named in a comment at the call.

The JSON on the wire stayed the same, but for four requests that gained a wrapping field. So the tests that write frames by hand still pin the format.
A flag, a list or an optional value may be absent there, and anything else that is missing is refused. Replies that are documents, such as the status, stay JSON.

**What it found.** The first build failed every ingest. A node asks whether an ingest is still pending, and had always sent a `PendingIngest` whose layout
was empty. That worked only because the handler never parsed it. The request now holds just the name and the nonce. The simulation
had not noticed, since its nodes have no ingest writers. The smoke test did.
