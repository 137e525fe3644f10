// The build puts this script inside the page, so the worker, its module and its WebSocket start while the main script
// loads. A WebSocket takes three round trips and cannot pass between threads, so the worker opens it before it fetches
// its own code. worker/dial.ts takes it from there.

import { launch, shared, streamUrl } from "./launch";

const [stream, code] = [streamUrl(), new URL("worker.js", location.href)].map((url) =>
  JSON.stringify(url),
) as [string, string];
const prologue = new Blob([`self.first = new WebSocket(${stream}); importScripts(${code})`], {
  type: "text/javascript",
});
shared.ahead = launch(URL.createObjectURL(prologue));
shared.ahead.worker.onerror = (event) => {
  event.preventDefault();
  shared.ahead?.worker.terminate();
  shared.ahead = null;
};
