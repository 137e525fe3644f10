// A script that fits one packet, so the worker and its module load while the page's main script still does.

import { launch, shared } from "./launch";

if (shared.ahead === undefined) {
  shared.ahead = launch();
  shared.ahead.worker.onerror = () => (shared.ahead = null);
}
