# Z8: WebKit's test failed about once in 130 runs

**Found by** CI. Loading the page gave "unknown error", with no message. A loop with the browser's output kept showed it in 3 loads of 402, each with "double free or corruption".

**Cause.** The test needs a name of loopback that is no secure context, and gave WebKit one by preloading nss_wrapper. GLib looks up both address families at once, in two threads,
and nss_wrapper reads its hosts file with no lock. WebKit's network process aborted. Two Python threads that look up a name crashed under that library too, in 2 runs of 100.

**Fix.** Nothing is preloaded. WebKit gets `roof.localhost.`, which GLib answers itself and WebKit does not take for secure. The test still asserts that, now after the page has loaded, and a failure shows WebKit's output.

**Wrong guess.** WebKit's driver gives the same empty error when the browser has gone, so I first suspected a signal to a reused process id. The browser was alive.

**Test.** `test_a_browser_plays_picture_and_sound_over_plain_http[webkit]`. **Cost.** None.
