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
export function setValue(input: HTMLInputElement, text: string): void {
  if (input.dataset.shown === text && (document.activeElement === input || input.value === text)) return;
  input.value = input.dataset.shown = text;
  if (input.type === "number") input.style.minWidth = `${text.length + 3}ch`;
}

export function context2d(canvas: HTMLCanvasElement, alpha = false): CanvasRenderingContext2D {
  const context = canvas.getContext("2d", { alpha });
  if (!context) throw new Error("the browser has no 2-D canvas");
  return context;
}

const TOAST_MS = 4000;
let toastTimer = 0;

function showLine(id: "notice" | "toast", text: string): void {
  const line = find(id, HTMLButtonElement);
  line.textContent = text;
  line.hidden = text === "";
  line.onclick = () => (line.hidden = true);
}

/** Shows a line above the panes until it is clicked. Empty text removes it. */
export function notify(text: string): void {
  showLine("notice", text);
}

/** Shows a passing remark, beside any notice. */
export function toast(text: string): void {
  showLine("toast", text);
  clearTimeout(toastTimer);
  toastTimer = setTimeout(showLine, TOAST_MS, "toast", "");
}
