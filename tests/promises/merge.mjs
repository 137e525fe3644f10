// Merges relayed tiles with the viewer's module, whose path is the argument. Each line in is one slice's
// messages, and each line out is its pixels or what was wrong with them.
import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";

const system = { wasi_snapshot_preview1: new Proxy({}, { get: () => () => 52 }) };
const wasm = (await WebAssembly.instantiate(readFileSync(process.argv[2]), system)).instance.exports;
wasm._initialize();

const bytes = (start, length) => Buffer.from(wasm.memory.buffer, start >>> 0, length);

function call(input, name, argument) {
  const data = Buffer.from(input, "base64");
  data.copy(bytes(wasm.reserve(data.length), data.length));
  const result = wasm[name](argument);
  if (result === 0) throw new Error(bytes(wasm.problem()).toString("utf8", 0, 200).split("\0")[0]);
  return result;
}

for await (const line of createInterface({ input: process.stdin })) {
  const { cut, curved, parts } = JSON.parse(line);
  try {
    const merge = call(cut, "begin", Number(curved));
    for (const part of parts) call(part, "add", merge);
    call("", "finish", merge);
    console.log(JSON.stringify({ pixels: bytes(wasm.pixels(merge), wasm.pixelBytes(merge)).toString("base64") }));
    wasm.end(merge);
  } catch (error) {
    console.log(JSON.stringify({ error: "bad tiles", message: error.message }));
  }
}
