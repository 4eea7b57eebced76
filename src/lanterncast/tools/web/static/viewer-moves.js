// An access point may move to another relay, and its old relay may be gone. Only the front port knows where it is.

const MOVE_PATIENCE_MS = 5000;
let isAskingTheWay = false;

// The page leaves only for an address that has just answered, since a browser's error page stays for good.
export async function followMove() {
  const front = document.body.dataset.front;
  if (!front || isAskingTheWay) return;
  const patience = new AbortController();
  setTimeout(() => patience.abort(), MOVE_PATIENCE_MS);
  isAskingTheWay = true;
  const answer = await fetch(front + location.pathname + location.search, { method: "HEAD", signal: patience.signal }).catch(() => null);
  isAskingTheWay = false;
  if (answer && answer.ok && new URL(answer.url).origin !== location.origin) location.replace(answer.url);
}
