import { BADGE_CORNERS, type BadgeCorner } from '../settings.js';

const MARGIN_PX = 16;
const GAP_PX = 8;
/** Narrower than a floating button. */
const SAMPLE_SPACING_PX = 40;
/** Anything taller is the page's own frame or a backdrop, which the badge cannot avoid. */
const MAX_OBSTACLE_HEIGHT_RATIO = 2 / 3;
const MAX_DIALOG_HEIGHT_PX = 580;
const MIN_DRAG_DISTANCE_PX = 8;

export function getNextCorner(corner: BadgeCorner): BadgeCorner {
  return BADGE_CORNERS[(BADGE_CORNERS.indexOf(corner) + 1) % BADGE_CORNERS.length] ?? corner;
}

/** `placeOverlay` sets lengths in viewport pixels, which the page's CSS zoom would scale. */
export function cancelInheritedZoom(overlay: HTMLElement): void {
  // The host has no box, so its `currentCSSZoom` is always 1.
  overlay.style.zoom = String(Number(overlay.style.zoom || 1) / overlay.currentCSSZoom);
}

/**
 * Puts `overlay` in `corner`, and from there moves it inwards until it covers nothing that the page
 * has pinned to the viewport, such as a cookie banner.
 */
export function placeOverlay(overlay: HTMLElement, corner: BadgeCorner): void {
  overlay.dataset.corner = corner;
  const { left, right, height } = overlay.getBoundingClientRect();
  const isAtTop = corner.startsWith('top');
  let offsetPx = MARGIN_PX;
  for (;;) {
    const top = isAtTop ? offsetPx : innerHeight - offsetPx - height;
    const clearOffsetPx = Math.max(
      ...listObstacles(new DOMRect(left, top, right - left, height)).map(
        (bounds) => GAP_PX + Math.ceil(isAtTop ? bounds.bottom : innerHeight - bounds.top),
      ),
    );
    if (clearOffsetPx <= offsetPx || clearOffsetPx + height > innerHeight) break;
    offsetPx = clearOffsetPx;
  }
  overlay.style.marginBlock = `${offsetPx}px`;
  overlay.style.maxHeight = `min(${MAX_DIALOG_HEIGHT_PX}px, 100vh - ${offsetPx + height + 2 * MARGIN_PX}px)`;
}

function listObstacles({ left, width, top, bottom }: DOMRect): DOMRect[] {
  const elements = new Set<Element>();
  const stepPx = width / Math.ceil(width / SAMPLE_SPACING_PX);
  for (let x = left; x < left + width + 1; x += stepPx) {
    for (const y of [top, bottom]) addElementsAt(document, x, y, elements);
  }
  return [...elements]
    .filter(
      (element) =>
        element.matches('[role$="dialog"]') ||
        /fixed|sticky/.test(getComputedStyle(element).position),
    )
    .map((element) => element.getBoundingClientRect())
    .filter(({ height }) => height < MAX_OBSTACLE_HEIGHT_RATIO * innerHeight);
}

/** Consent tools often render into an open shadow root. The badge's own is closed. */
function addElementsAt(
  root: Document | ShadowRoot,
  x: number,
  y: number,
  elements: Set<Element>,
): void {
  for (const element of root.elementsFromPoint(x, y)) {
    if (element.getRootNode() !== root) continue;
    elements.add(element);
    if (element.shadowRoot) addElementsAt(element.shadowRoot, x, y, elements);
  }
}

/** Lets the user drag `overlay` by `handle`. A drag ends at the nearest corner, and is no click. */
export function enableDragging(
  overlay: HTMLElement,
  handle: HTMLElement,
  onDrop: (corner: BadgeCorner) => void,
): void {
  let start: PointerEvent | undefined;
  let hasMoved = false;
  handle.addEventListener('pointerdown', (event) => {
    if (event.button !== 0) return;
    [start, hasMoved] = [event, false];
    handle.setPointerCapture(event.pointerId);
  });
  handle.addEventListener('pointermove', ({ clientX, clientY }) => {
    if (!start) return;
    const [deltaX, deltaY] = [clientX - start.clientX, clientY - start.clientY];
    hasMoved ||= Math.hypot(deltaX, deltaY) >= MIN_DRAG_DISTANCE_PX;
    if (hasMoved) handle.style.translate = `${deltaX}px ${deltaY}px`;
  });
  handle.addEventListener('pointerup', ({ clientX, clientY }) => {
    if (!start || !hasMoved) return;
    onDrop(
      `${clientY < innerHeight / 2 ? 'top' : 'bottom'} ${clientX < innerWidth / 2 ? 'left' : 'right'}`,
    );
  });
  handle.addEventListener('lostpointercapture', () => {
    start = undefined;
    handle.style.translate = '';
  });
  overlay.addEventListener(
    'click',
    (event) => {
      if (hasMoved && event.detail > 0) event.stopPropagation();
      hasMoved = false;
    },
    { capture: true },
  );
}
