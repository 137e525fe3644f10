// Joins the parts of the worker, which serves one sign-in.

import { PROBE_PANE, type FromWorker, type ToWorker } from "../messages";
import { Layers } from "./layers";
import { Merger } from "./merger";
import { Painter } from "./painter";
import { Scheduler } from "./scheduler";

function post(message: FromWorker): void {
  const buffers = message.type === "picture" ? [message.picture.rgba, message.picture.patch?.rgba] : [];
  postMessage(message, { transfer: buffers.filter((each) => each !== undefined) });
}

let supply: (compiled: WebAssembly.Module) => void;
const loading = new Promise<WebAssembly.Module>((resolve) => (supply = resolve)).then((compiled) =>
  Merger.load(compiled),
);
const painter = new Painter((picture) => post({ type: "picture", picture }));
let stream: Layers | undefined;
let scheduler: Scheduler | undefined; // There before the page is told `ready`, and so before any order.
let probe = { id: 0, requestId: 0 };

function connect(token: string, floors: Map<string, number>): void {
  const opened = (stream = new Layers(token, floors, loading, {
    ready: (answering) => post({ type: "ready", answering }),
    outdated: () => post({ type: "outdated" }),
    silence: (reason) => post({ type: "silence", reason }),
    removed: (removal) => {
      scheduler?.withdrawn(removal);
      post({ type: "removed", removal });
    },
    progress: (header, bytesLeft) => scheduler?.progress(header, bytesLeft),
    lost: (reason) => {
      scheduler?.disconnected();
      post({ type: "lost", reason });
    },
    scan: (scan) => {
      scheduler?.described(scan);
      post({ type: "scan", scan });
    },
    slice: (slice) => {
      const { id, version, labels, further = [] } = slice;
      const pixels = [slice, ...further].map((each) => each.pixels);
      const confirmed = !slice.unconfirmed && !labels?.unconfirmed;
      if (id === probe.requestId)
        post({
          type: "reading",
          reading: { id: probe.id, version, pixels, labels: labels?.pixels ?? null, confirmed },
        });
      else scheduler?.receive(slice);
    },
    labelsFailed: (failure) => post({ type: "labelsFailed", failure }),
    failure: (failure) => {
      if (failure.error === "denied") scheduler?.withdrawn();
      if (failure.id === probe.requestId) post({ type: "failure", failure: { ...failure, id: probe.id } });
      else scheduler?.fail(failure);
    },
  }));
  loading.then((merger) => {
    scheduler = new Scheduler(opened, merger, painter, {
      failure: (failure) => post({ type: "failure", failure }),
      status: (status) => post({ type: "status", status }),
    });
  }, reportError);
}

addEventListener("message", ({ data: message }: MessageEvent<ToWorker>) => {
  switch (message.type) {
    case "module":
      supply(message.compiled);
      break;
    case "connect":
      connect(message.token, message.floors);
      break;
    case "open":
      scheduler?.open(message.scan, message.labels);
      break;
    case "order":
      scheduler?.order(message.order);
      break;
    case "activate":
      scheduler?.activate(message.pane);
      break;
    case "clear":
      scheduler?.clear(message.pane);
      break;
    case "greys":
      painter.setGreys(message.greys);
      break;
    case "drawn":
      painter.drawn(message.pane, message.spare);
      break;
    case "probe": {
      const { id, scan, request, minVersion, labelVoxel } = message;
      const ofLabels = { ...request, origin: labelVoxel, channels: undefined };
      probe = { id, requestId: stream?.request(PROBE_PANE, scan, request, { minVersion }, ofLabels) ?? 0 };
      break;
    }
    case "checksums":
      painter.checksums = true;
  }
});
