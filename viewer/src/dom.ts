// Finding and making elements. Text always goes in as text, never as markup.

export function find<T extends HTMLElement>(id: string, kind: new () => T): T {
  const element = document.getElementById(id);
  if (!(element instanceof kind)) throw new Error(`the page has no ${kind.name} named ${id}`);
  return element;
}

export function make<K extends keyof HTMLElementTagNameMap>(
  tag: K,
  className: string,
  ...children: (string | Node)[]
): HTMLElementTagNameMap[K] {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

export function setText(id: string, text: string): void {
  const element = find(id, HTMLElement);
  if (element.textContent !== text) element.textContent = text;
}

/** What the reader is typing stays, but only until the view's own number changes. */
export function showNumber(id: string, text: string): void {
  const input = find(id, HTMLInputElement);
  if (input.dataset.shown === text && (document.activeElement === input || input.value === text)) return;
  input.value = input.dataset.shown = text;
  input.style.minWidth = `${text.length + 3}ch`;
}

export function context2d(canvas: HTMLCanvasElement, alpha = false): CanvasRenderingContext2D {
  const context = canvas.getContext("2d", { alpha });
  if (!context) throw new Error("the browser has no 2-D canvas");
  return context;
}

export function resize(canvas: HTMLCanvasElement, width: number, height: number): void {
  if (canvas.width !== width || canvas.height !== height) Object.assign(canvas, { width, height });
}

/** Has the browser save what is at `href` as a file. */
export function download(name: string, href: string): void {
  Object.assign(document.createElement("a"), { download: name, href }).click();
}

const TOAST_MS = 4000;
let toastTimer = 0;

const notices = new Map<string, string>(); // By topic.

function showLine(id: "notice" | "toast", text: string): void {
  const line = find(id, HTMLButtonElement);
  line.textContent = text;
  line.hidden = text === "";
  line.onclick = () => {
    line.hidden = true;
    if (id === "notice") clearNotices();
  };
}

/** Shows text above the panes until it is clicked. It takes the place only of an earlier notice on its topic. */
export function notify(topic: string, text: string): void {
  notices.set(topic, text);
  showLine("notice", [...notices.values()].filter(Boolean).join(" "));
}

/** Removes those whose topics start so. */
export function clearNotices(start = ""): void {
  for (const topic of notices.keys()) if (topic.startsWith(start)) notices.delete(topic);
  notify("", "");
}

/** Shows a passing remark, beside any notice. */
export function toast(text: string): void {
  showLine("toast", text);
  clearTimeout(toastTimer);
  toastTimer = setTimeout(showLine, TOAST_MS, "toast", "");
}
