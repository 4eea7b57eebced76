# Recovering the fixes that CI refused

The commits of 2ee2fa8a are gone, but its tree survived, and came back whole as c5b91e6c. It has two changes for speed, and both stay because they fix
[S1](bugs/bug-S1-borders-never-packed.md), where the air fell behind real time under a deputy: packed borders, and the deputy's copy of each district.

c2bb87f8 is lost, with its release figures, two stricter judges and its fixes to the standalone relay. Only a line on each of four bugs survived.
X5 and X7 were fixed anew, X2 is open, and its endless rescue was found again as [T402](bugs/bug-T402-a-rescue-behind-a-weak-trunk.md). What its K3 to K5 were is not known.

## Testers' scripts

Five testers, all models, then found the bugs numbered from 400. `paths/testers-scripts.patch` holds their scripts, causes and untried leads, and the two mended scripts of Z106.
Unpack it outside the checkout with `patch -p1`.
