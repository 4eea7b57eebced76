// How many Mbps the viewer's link carries.
//
// Trying a higher layer on a link that cannot carry it freezes the picture. So the page starts with the base
// layer and measures the link with padding, of which it lets only QUEUE_MS be on its way at a time. It falls
// when messages come later and later: the link is then full, so the rate at which they come is what it carries.

const HEADROOM = 1.05;
const QUEUE_MS = 70;
const TEST_MS = 3000;
const RECENT_MS = 600;
const LEAST_SPARE = 0.25;
const GROWTH = 1.25; // of the padding, in a round trip
const PIECES = 4;
const MOST_PADDING_KB = 64;
const FIRST_WAIT_MS = 4000;
const LONGEST_WAIT_MS = 8000; // for so long the page may say that a link is slow after it has recovered
const FELL_LATELY_MS = 128000;
const CLEAR_MS = 20;
const LATE_MS = 150;
const LATER_MS = 100;
const WEIGH_MS = 250;
const BELOW_MS = 10000;
const HICCUP_MS = 2500; // pictures may queue for so long before the link is given up as too thin for any
const CLOCK_CREEP = 0.005;
// The relay cuts off a peer that sends over 16 KiB and 100 bytes a second, and a request takes up to 12 bytes.
const MOST_REQUESTS = 1200;
const REQUESTS_PER_MS = 0.008;

const mbpsOf = (bytes, ms) => bytes / ms / 125;
const bytesOf = (mbps, ms) => mbps * ms * 125;

export class Link {
  constructor(askForPadding) {
    this.askForPadding = askForPadding;
    this.mbps = 0;
    this.full = false; // whether `mbps` is all that it carries, and not just all that has been tried
    this.bytes = this.padding = this.queuedMs = 0;
    this.waitMs = FIRST_WAIT_MS;
    this.testAtMs = 0;
    this.fellAtMs = this.queuedAtMs = -Infinity;
    this.connect();
  }

  connect() {
    this.test = this.late = this.least = null;
    this.repaidAtMs = -Infinity;
    this.roundTripMs = Infinity; // the least of all tests, since one test's padding may all have met a queue
  }

  // `sendingMbps` is the rate of the layers in this picture, and `wantedMbps` the most that is of use.
  hearPicture(nowMs, bytes, sentMs, sendingMbps, wantedMbps) {
    this.bytes += bytes;
    const clear = this.followDelay(nowMs, nowMs - sentMs, sendingMbps) < CLEAR_MS;
    if (!this.test && clear && this.mbps < wantedMbps && nowMs >= this.testAtMs && this.shareLeft(nowMs) > 1 / 2) {
      const marks = [{ atMs: nowMs, bytes: this.bytes, padding: this.padding }];
      this.test = { wantedMbps, marks, owed: 0, askedAtMs: 0 };
    }
    if (this.test) this.measure(nowMs);
  }

  hearPadding(nowMs, bytes) {
    this.bytes += bytes;
    this.padding += bytes;
    if (!this.test) return;
    this.test.owed = Math.max(0, this.test.owed - bytes);
    this.roundTripMs = Math.min(this.roundTripMs, nowMs - this.test.askedAtMs);
    this.measure(nowMs);
  }

  testSoon() {
    this.testAtMs = 0;
  }

  // Whether pictures have lately queued although these are the fewest Mbps that there are.
  isBelow(nowMs, leastMbps) {
    return this.full && this.mbps < leastMbps && this.queuedMs > HICCUP_MS && nowMs - this.queuedAtMs < BELOW_MS;
  }

  // The relay has seen the link back up, as it does after a mere stall too. A test tells which it was.
  doubt(mbps) {
    Object.assign(this, { mbps, full: false, test: null, testAtMs: 0 });
  }

  fall(nowMs, mbps) {
    if (!this.fellLately(nowMs)) this.waitMs = FIRST_WAIT_MS;
    this.fellAtMs = nowMs;
    this.settle(nowMs, mbps);
  }

  fellLately(nowMs) {
    return nowMs - this.fellAtMs < FELL_LATELY_MS;
  }

  settle(nowMs, mbps) {
    Object.assign(this, { mbps, full: true, test: null, testAtMs: nowMs + this.waitMs });
    this.waitMs = Math.min(2 * this.waitMs, LONGEST_WAIT_MS);
  }

  // The relay's clock is not ours, so a delay counts only above the least that was seen.
  followDelay(nowMs, lagMs, sendingMbps) {
    const leastMs = this.least ? this.least.lagMs + (nowMs - this.least.atMs) * CLOCK_CREEP : lagMs;
    const late = this.late;
    if (lagMs <= leastMs) this.least = { lagMs, atMs: nowMs };
    if (lagMs - leastMs < LATE_MS) {
      this.late = null;
    } else if (!late || lagMs < late.lagMs) {
      this.late = { lagMs, atMs: nowMs, bytes: this.bytes };
    } else if (lagMs - late.lagMs > LATER_MS && nowMs - late.atMs > WEIGH_MS) {
      const carried = mbpsOf(this.bytes - late.bytes, nowMs - late.atMs) / HEADROOM;
      if (carried < sendingMbps) this.noteQueue(late.atMs, nowMs);
      if (carried < sendingMbps && (sendingMbps <= this.mbps || !this.full)) this.fall(nowMs, carried);
      this.late = { lagMs, atMs: nowMs, bytes: this.bytes };
    }
    return lagMs - leastMs;
  }

  // The time in which pictures did not queue counts half against that in which they did.
  noteQueue(fromMs, nowMs) {
    const leftMs = Math.max(0, Math.min(this.queuedMs, 2 * HICCUP_MS) - (fromMs - this.queuedAtMs) / 2);
    Object.assign(this, { queuedMs: leftMs + nowMs - fromMs, queuedAtMs: nowMs });
  }

  // Some links let a burst through faster than they can keep up, so a test ends early only on one that has not been slow.
  measure(nowMs) {
    const { roundTripMs, test: { marks, wantedMbps } } = this;
    const spentMs = nowMs - marks[0].atMs;
    const recentMbps = this.rateOver(nowMs, RECENT_MS);
    marks.push({ atMs: nowMs, bytes: this.bytes, padding: this.padding });
    const isTrusted = !this.full && !this.fellLately(nowMs);
    if (isTrusted && spentMs > RECENT_MS && recentMbps > wantedMbps * HEADROOM) {
      return Object.assign(this, { mbps: wantedMbps, test: null });
    }
    if (spentMs > TEST_MS) {
      const mbps = Math.max(this.mbps, this.rateOver(nowMs, TEST_MS / 2) / HEADROOM);
      return mbps < wantedMbps ? this.settle(nowMs, mbps) : Object.assign(this, { mbps, full: false, test: null });
    }
    const isNoFaster = this.full && spentMs > RECENT_MS && recentMbps < this.mbps * HEADROOM ** 2;
    if (isNoFaster && this.shareLeft(nowMs) < 3 / 4) return this.settle(nowMs, this.mbps);
    const spareMbps = Math.max(this.rateOver(nowMs, RECENT_MS / 2, "padding"), LEAST_SPARE * recentMbps);
    const room = bytesOf(spareMbps, QUEUE_MS + (roundTripMs < Infinity ? GROWTH * roundTripMs : 0));
    const lacking = bytesOf(1.3 * wantedMbps, spentMs) - (this.bytes - marks[0].bytes);
    const kilobytes = Math.min(Math.ceil(room / PIECES / 1000), MOST_PADDING_KB) || 1;
    while (this.test.owed < Math.min(lacking, room || 1) && this.shareLeft(nowMs) > 0) {
      this.repaidAtMs = Math.max(this.repaidAtMs, nowMs) + 1 / REQUESTS_PER_MS;
      if (!this.test.owed) this.test.askedAtMs = nowMs;
      this.test.owed += 1000 * kilobytes;
      this.askForPadding(kilobytes);
    }
  }

  // Of the requests that the relay allows.
  shareLeft(nowMs) {
    return 1 - (Math.max(this.repaidAtMs - nowMs, 0) * REQUESTS_PER_MS) / MOST_REQUESTS;
  }

  rateOver(nowMs, spanMs, counted = "bytes") {
    const marks = this.test.marks;
    const from = marks.filter((mark) => mark.atMs <= nowMs - spanMs).pop() || marks[0];
    return mbpsOf(this[counted] - from[counted], Math.max(nowMs - from.atMs, spanMs));
  }
}
