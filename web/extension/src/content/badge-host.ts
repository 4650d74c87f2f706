/** The badge's element in the page, and the boundary that keeps the page out of its contents. */
import { startInterval, waitForTimeout } from '../timers.js';
import { adoptStyles, createElement, setElementDocument } from '../ui/dom.js';

/**
 * Supports `attachShadow` and is rare in `body`, so rules such as `div:last-of-type` keep their match.
 * A page could define a custom tag, and then read the closed root through `attachInternals()`.
 */
const HOST_TAG = 'blockquote';
const HOST_ATTRIBUTE = 'data-finchpost';
/** Includes the focus outline. */
const CLIP_MARGIN_PX = 4;
const INITIAL_LOAD_TIMEOUT_MS = 1000;
const ATTACHMENT_CHECK_INTERVAL_MS = 500;

/** At an update, Firefox ends the previous content script but leaves its elements in the page. */
export function removeOrphanedHosts(): void {
  for (const host of document.querySelectorAll(`[${HOST_ATTRIBUTE}]`)) host.remove();
}

/** Returns the shadow root of a host that is not in the page yet. */
export function createHostRoot(): ShadowRoot {
  setElementDocument(document);
  // The `:host` rule overrides `hidden`, which thus applies only to a clone that the page makes.
  const host = createElement(HOST_TAG, { [HOST_ATTRIBUTE]: '', hidden: '', role: 'none' });
  const root = host.attachShadow({ mode: 'closed' });
  adoptStyles(root);
  return root;
}

/**
 * Lays out `popover` once while the page has no `body`, and so nothing else to lay out or to hydrate. That
 * loads the fonts and the browser's style sheets, which would otherwise delay the badge after parsing.
 */
export function layOutBeforeBody(root: ShadowRoot, popover: HTMLElement): void {
  if (document.readyState !== 'loading' || (document.body as HTMLElement | null)) return;
  root.append(popover);
  document.documentElement.append(root.host);
  popover.showPopover();
  popover.getBoundingClientRect();
  root.host.remove();
  popover.remove();
}

/**
 * Adds the host of `root` to the page until `signal` aborts, and returns the parent for the badge's overlay.
 * Calls `onDetach` after the page has removed or moved the host.
 *
 * In Chromium a closed shadow root keeps the page out. Firefox hands nodes of a closed shadow root
 * to the page through the selection and mouse events, so there the root holds only a frame.
 */
export async function attachHost(
  root: ShadowRoot,
  signal: AbortSignal,
  onDetach: () => void,
): Promise<ParentNode> {
  signal.throwIfAborted();
  const { host } = root;
  // Hydration ignores an extra element only at the end of `body`. A frameset has no `body`.
  (document.querySelector(':root > body') ?? document.documentElement).append(host);
  signal.addEventListener('abort', () => host.remove());
  const checkAttachment = () => {
    // Removing the host closes its popover, also if the page inserts the host again.
    if (!signal.aborted && !root.querySelector(':popover-open')) onDetach();
  };
  startInterval(checkAttachment, ATTACHMENT_CHECK_INTERVAL_MS, signal);
  return TARGET_BROWSER === 'firefox' ? attachFrame(root).finally(checkAttachment) : root;
}

/** The frame has the extension's origin. It spans the viewport, and is clipped to its contents. */
async function attachFrame(root: ShadowRoot): Promise<HTMLElement> {
  const frame = createElement('iframe', { title: 'Finchpost' });
  const layer = createElement('div', { class: 'frame-layer', popover: 'manual' }, frame);
  root.append(layer);
  layer.showPopover();
  const frameDocument = await loadFrameWithRetries(frame, chrome.runtime.getURL('badge.html'));
  adoptStyles(frameDocument);
  setElementDocument(frameDocument);

  const updateClip = () => {
    // Cancels the page's CSS zoom, which scales the frame's contents but not the clip path.
    frame.style.zoom = String(1 / layer.currentCSSZoom);
    frame.style.clipPath = createClipPath([...frameDocument.querySelectorAll('.overlay > *')]);
  };
  const changes = { attributes: true, childList: true, subtree: true };
  new MutationObserver(updateClip).observe(frameDocument.body, changes);
  frameDocument.defaultView?.addEventListener('resize', updateClip);
  return frameDocument.body;
}

/** A page that stops loading, by `window.stop()` or the Escape key, ends the frame's load without an event. */
async function loadFrameWithRetries(frame: HTMLIFrameElement, url: string): Promise<Document> {
  for (let timeoutMs = INITIAL_LOAD_TIMEOUT_MS; frame.isConnected; timeoutMs *= 2) {
    const frameDocument = await Promise.race([loadFrame(frame, url), waitForTimeout(timeoutMs)]);
    if (frameDocument) return frameDocument;
    frame.parentNode?.append(frame); // Discards the earlier load.
  }
  throw new Error('the frame was removed before it had loaded');
}

/** `url` identifies the installation, so it must not be in `src`, which the page could read. */
function loadFrame(frame: HTMLIFrameElement, url: string): Promise<Document> {
  return new Promise((resolve, reject) => {
    frame.addEventListener('load', () => {
      if (!frame.contentDocument) reject(new Error("the frame has inherited the page's sandbox"));
      else if (frame.contentDocument.URL === url) resolve(frame.contentDocument);
    });
    frame.contentWindow?.location.replace(url);
  });
}

function createClipPath(elements: readonly Element[]): string {
  const rectangles = elements
    .map((element) => element.getBoundingClientRect())
    .filter(({ width }) => width > 0)
    .map(
      ({ left, top, right, bottom }) =>
        `M${left - CLIP_MARGIN_PX} ${top - CLIP_MARGIN_PX}H${right + CLIP_MARGIN_PX}` +
        `V${bottom + CLIP_MARGIN_PX}H${left - CLIP_MARGIN_PX}Z`,
    );
  return `path('M0 0${rectangles.join('')}')`;
}
