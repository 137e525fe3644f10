# Several grants in one token

A token had one role and one prefix. A person in two projects needed two tokens, a scanner's token could delete, and every reader saw the names that `--keep-patient` stored.

## Where rights are decided

Handlers ask `may_touch(name)`, which knew nothing of the method. With `read:a-` and `ingest:b-`, the highest role would pass `scan.remove`, and the first prefix would then pass `a-1`.

| Option | Why not, or why |
|---|---|
| Give `may_touch` the role at every call site | The role is then stated twice, and a handler that names too low a role fails open |
| Have clients hold a token for each grant | Every client and the viewer would have to choose, and merge listings |
| **The dispatcher records the method's need in the principal** | Chosen. `may_touch` counts only the grants that meet it, so a new method is right without knowing of grants. Tile streams need `read`, the default. An ask with one grant still compares one prefix |

`add` is not on the ladder of roles. It has a list of methods in `wire/rights.cpp`, as links do, so a new method is closed to it.

## Whose scan it is

`import` replaces a series as it grows, and lists scans to see what is stored. So `add` may list and replace its own scans. The owner is the token's name and not its id, since tokens are renewed.
It is an attribute, which needs no new record format, survives backups and can be searched. Deleted versions count too: otherwise a scanner could take a name whose scan someone may want back.

## Identity

Removing attributes from answers is not enough. These leaks and losses were found by reading the callers, and each has a test:

| Way | Rule |
|---|---|
| `*=smith` finds a scan, or sets `more` on an empty page | The check is part of the selection, before paging. The controller's index still proposes such scans, so a search's time may differ |
| A rename into a prefix where the caller has the grant | Refused |
| A replacement copies the attributes that it saw, and so drops the patient's | It copies `patient_withheld`, for which the commit puts them back |
| A backup silently lacks them | The scan fails. A backup by release 0.6.0's program does not know the marker |

## Upgrades

A new token has `grants` and no `role` claim, so a 0.6.0 node refuses it. That node would also drop the field from its book, so none is made below format level 2.
Until then a plain `token create` gives the earlier form, with a warning, since people need tokens during an upgrade too.
A gateway shares version polls between tokens with equal `prefix` claims, so that claim holds a hash of the grants.
