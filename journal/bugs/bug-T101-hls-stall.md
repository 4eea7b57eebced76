# T101: HLS players stalled when a viewer server died, or a transcoder was stopped

**Found by** the developers of HLS and independent testers, all models, on real processes. The gap between two segments was 4.4 to 6.1 s, or 12 s for a stopped transcoder.

**Cause.** A new server had no segments. It started a transcoder only when a player asked, that waited for a keyframe, and the playlist waited for three segments. A stopped transcoder was given the 10 s that a starved one needs.

**Fix.** The listed segments are also in a file in memory, which is handed on with the listening socket. The next server answers from it, and starts a transcoder unasked. That begins from the last keyframe, as any viewer does. A stopped transcoder is replaced within 0.2 s.
On a real run of two relays at 640x360, polled ten times a second, the longest gap between segments (normally 1 s) was 1.6, 2.0 and 3.0 s for a killed server, 4.0 s for a stopped one, and 2.0 s three times for a stopped or killed transcoder. Players begin three segments behind, so a stopped server can still cost them about a second.

**A stopped server (still open on overloaded cores).** Its successor's transcoder also waited for a whole second of pictures. If the last segment is over 2 s old, its first picture now fills one at once,
which also gives players a second of their buffer back. tests/hls/test_steadying.py shows that on a made-up clock. On real processes it was first measured on an overloaded machine, where the transcoder gives way to all else:
gaps of 3.9 to 7.9 s before (8 stops), and 3.5 to 9.0 s after (16). That shows no gain.
On three cores with no other work, the same two relays gave gaps of 2.1, 2.1, 2.3, 2.5 and 3.1 s in five stops. The next segment came 1.7 to 2.2 s after the signal, of which 1 s is the wait before a server is called hung.

A new transcoder also loaded SciPy, by way of the mesh's module, for one constant and one annotation. It no longer does, and its imports take 0.18 to 0.22 core-seconds where they took 0.51 to 0.62 (five starts each).
The gap between segments was not measured again, so this stays open.

**Test.** `test_t101_…` in tests/hls/test_faults.py.

**Cost.** Up to 13 more segments in memory, about 7 MB, for each relay that makes HLS.
