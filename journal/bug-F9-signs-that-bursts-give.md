# F9: bursts free the layer changes that they cause

**Found by** a tester (a model), who saw up to 45 unasked changes a minute under standing loss. Random loss was mended earlier.

**Causes.** Most breaches under heavy bursts were breaks of the base, which [Y4](bug-Y4-heavy-bursts.md) has made rare. The rest came with nobody dark, even at 3%: at a hub of 40 leaves, in two of six runs at 3% and in all three at 10%.

| The relay believed | Though | Now, for 20 s after a burst on its own links |
|---|---|---|
| Loss is over after 3 s without any, and begins anew with the next | That is an ordinary lull | Only steady bursts are believed to begin or end. Others stand for a minute |
| Loss began at most 0.5 s before its first sign | Rare bursts come seconds later | The allowance is four of their usual gaps |
| The leader's word, or a silence, means a failure | Bursts give both | Neither counts |
| All four changes may be spent on upper layers | A break of the base takes two more | After a close call of the base it keeps two back |

Eleven runs of the hub and four of a row of 8 hops then kept the limit. It is likely and not certain: two breaks of the base in a minute still pass it, and so can bursts that are only further up ([F25](bug-F25-held-with-no-loss.md)).

**Cost.** An access point that has spent its changes under rare bursts stays on fewer layers until they age, even if the bursts end. The hub's worst-served rate at 10% fell from about 0.85 to 0.5 Mbps.
Old-town at 3% in bursts keeps 4.4 in three runs of five. In the other two, one leaf spent its changes before the first new plan, and had 0.7 Mbps for the minute.
Its leaf behind bursts of 300 ms had 1.6 Mbps and 4 changes, where one seed gave 4.2 and 16.

## Wrong turns

- Freeing the onset at once, and taking that back when the lulls proved long, was too late: the rises had been made.
- Holes counted as signs of steady bursts. A busy hub mends one burst for two seconds.

## A cure for that leaf, which is not in yet

Heed the leader's first word in a minute, if it is dated no later than 1.2 s after the relay's own first burst. Old-town then had 4.3 to 4.4 Mbps in all of six runs, the two bad seeds among them, and fourteen runs of the hub kept the limit.

With it, `test_the_base_layer_survives_heavy_loss_and_the_others_return_after_it` fails. No layer is held back there. The run takes another course, in which a plan strips four relays or more to the base 4.8 s after 30% loss has ended.
The likely cause is links that are still believed unusable. That is [F26](bug-F26-stripped-after-heavy-loss.md), and wants fixing first.

The change, against video/restraint.py:

```diff
@@ -10,7 +10,8 @@
 
 Bursts give all of those signs with nothing failing, and a lull between two looks like the end of loss. So
 a relay that has bursts on its own links believes that they began, or ended, only if they were *steady*, and
-heeds no other sign. If they make its base layer nearly late, it also keeps the changes that a break takes.
+heeds no other sign but the leader's first word of them. If they keep making its base layer nearly late, it
+also keeps the changes that one break of that would take.
 """
 
 from collections.abc import Sequence
@@ -54,7 +55,7 @@
     def __init__(self, radio: Radio, layer_count: int, asks: Sequence[int]) -> None:
         """`asks` has each access point's, and is read as it changes."""
         self.in_bursts = False
-        """The relay's links have lately had one. The caller keeps this up to date."""
+        """The relay's links have lately had one that the limit covers. The caller keeps this up to date."""
         self._top, self._asks = layer_count, asks
         self._ledgers = [_Ledger() for _ in asks]
         self._window_frames = radio.frames(WINDOW_S)
@@ -65,7 +66,8 @@
         self._over_frame = self._patchy_until = self._close_call_until = -1
         self._loss_frame = self._onset_frame = -self._window_frames
         """The last sign of loss, and the first since it was clear."""
-        self._signs = 0
+        self._close_call_frame = -self._window_frames
+        self._signs = self._trouble_frame = 0
         self._onset_judged = False
 
     def loss_stands(self, frame: int) -> bool:
@@ -94,17 +96,23 @@
         self._over_frame = frame + (self._window_frames if rare else self._clear_frames)
 
     def close_call(self, frame: int) -> None:
-        """A picture's base layer was nearly late."""
+        """A picture's base layer was nearly late. Even light bursts do that once in a while."""
         if self.in_bursts:
-            self._close_call_until = frame + self._window_frames
+            if self._lull_frames < frame - self._close_call_frame < self._window_frames:
+                self._close_call_until = frame + self._window_frames
+            self._close_call_frame = frame
 
     def silence(self, start: int, end: int) -> None:
         self._excuse(start, self._notice_frames)
         self._excuse(end, self._news_frames)
 
     def trouble(self, frame: int) -> None:
-        """The leader found some in this frame."""
-        self._excuse(frame, self._news_frames)
+        """The leader found some in this frame. It sees the whole city, so its first word is prompt."""
+        if frame > self._trouble_frame:
+            first = not self._trouble_frame or frame > self._trouble_frame + self._window_frames
+            timely = not self.in_bursts or frame <= self._onset_frame + self._lull_frames
+            self._trouble_frame = frame
+            self._excuse(frame, self._news_frames, sure=first and timely)
 
     def floor(self, before: int, after: int, frame: int) -> int:
         """Where a fall to `after` layers is to end."""
@@ -137,7 +145,7 @@
 
     def _excuse(self, sign_frame: int, lag_frames: int, *, sure: bool = False) -> None:
         frames = range(sign_frame - self._notice_frames, sign_frame - lag_frames + self._settle_frames)
-        if (self.in_bursts and not sure) or _Free(frames, sure) in self._free:
+        if self.in_bursts and not sure:
             return
         self._free = [free for free in self._free if sign_frame - free.frames.stop < self._window_frames]
         self._free.append(_Free(frames, sure))
```

## Why the tester's script showed it with no loss

It took the number of frames in a picture's superframe for the number of layers. A viewer is now sent only the frames that the top one needs, which varies from picture to picture. The layer is in the last frame's header.
Read from there, a viewer with real processes saw 0 changes with no loss and 1 with it, while the number of frames changed 100 and 450 times.

**Tests.** `test_f9_...` in tests/video/test_restraint.py and tests/simulation/test_heavy_loss.py, which failed without the fix.
