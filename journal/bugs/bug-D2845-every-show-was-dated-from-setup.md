# D2845: a page that started early dated its show from `setup`

**Found by** a tester (a model), with `finds/fourth-clients/every-show-is-dated-from-setup.py`. **Fixed.** It came in with the fix of W2228, and was never released.

On real roofs, a page that started before the controllers, or with them, counted frames from 0 for its whole life. Its logbook was then dated from `setup`, so each show overwrote the one before. Two shows with 7.4 and 7.8 s of darkness gave 7.4 s in `report`.

**Cause.** A survey's frame is 0 until its controller's clock is confirmed. `NetworkClock` knew that, but the view fixed its own count by the first survey of any kind.

**Fix.** The view's frame stays 0 until a survey has one.

**What was not enough.** With only that, what the page had seen meanwhile kept the date 0, so a controller that was down read as down since `setup`, which is W2029 again. The page now begins its monitor and its log afresh when it learns the time, as one does that starts then.

**Cost.** The lines that it logged before that are dropped. Faults that still stand are listed as found at its start.

**Test.** `test_d2845_...` in tests/web/test_reported_view.py fails without either half. The script now gives 14.3 s for shows of 7.2 and 7.1 s.
