# E1: a track that was not there at the start was never played

**Found by** an outside check, a model, with made-up files: late sound over RTMP, and a second encoder on UDP.

**Cause.** PyAV knows only the streams that it finds as it opens a container.

**Fix.** The RTMP door gives a missing track stand-in tags for AAC, MP3 and H.264. The UDP door opens a new container when the stream's tables list other tracks. Elsewhere FFmpeg is told to follow tracks to new ids.

**Test.** The RTMP, UDP and other-ids tests in tests/video/test_feeds.py.

**Tried or weighed.** An MP3 stand-in of one byte makes no stream; it needs two.

**Cost.** A late track in any other codec is still missed.
