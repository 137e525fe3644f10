// Starts a worker, and fetches the WebAssembly module for it at the same time.

export interface Launch {
  worker: Worker;
  module: Promise<WebAssembly.Module | null>; // Null if it cannot be had.
}

/** Shared by start.ts and the page's main script. `ahead` is null once the main script has looked for it. */
export const shared = globalThis as { ahead?: Launch | null };

export const fetchModule = (): Promise<WebAssembly.Module> =>
  WebAssembly.compileStreaming(fetch("merge.wasm", { cache: "no-store" }));

export function streamUrl(): URL {
  const url = new URL("v1/stream", location.href);
  url.protocol = url.protocol.replace("http", "ws");
  return url;
}

export function launch(script = "worker.js"): Launch {
  return {
    module: fetchModule().catch(() => null),
    worker: new Worker(script),
  };
}
