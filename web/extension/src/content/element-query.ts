/** The first `maxCount` matches in document order, which bounds the script's work on a huge page. */
export function selectElements(selector: string, maxCount: number): Element[] {
  return Array.prototype.slice.call(document.querySelectorAll(selector), 0, maxCount) as Element[];
}
