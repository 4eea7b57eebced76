# E5: whole blocks were wrong on fast stripes

**Found by** an independent tester, a model, on real processes.

**Cause.** In real time, libvpx leaves out some flat blocks that change by a large step, at any quantizer. A flat picture that goes from 40 to 200 shows it. The cause inside libvpx was not traced. It does not happen when libvpx is tuned for screens.

**Fix.** Each frame is sampled against its picture. If a whole block is wrong, the frame is coded again as a screen's, and so are those until the next keyframe. Wrong pictures fell from 34 to 45 of 60, by layer, to none.

**Test.** `test_e5_flat_stripes_…` in tests/video/test_faithfulness.py.

**Tried or weighed.** Turning off the vector instructions changed nothing. Tuning for screens always cured it, but cost up to 1.4 dB on filmed clips.

**Cost.** A check of one pixel in 64. It never fired in 1,359 frames of three filmed clips.
