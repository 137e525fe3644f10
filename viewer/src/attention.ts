// Whether anybody is using the page. One that is left alone asks the cluster for less.

const ATTENDED_MS = 60_000; // After the reader's last input.

let inputMs = 0;
for (const type of ["pointermove", "pointerdown", "keydown", "wheel", "focus"])
  addEventListener(type, () => (inputMs = performance.now()), { passive: true });

export const isAttended = (): boolean => performance.now() - inputMs < ATTENDED_MS;
