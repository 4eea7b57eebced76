# W222: a stopped command that was then ended recorded a standstill

**Found by.** A developer, a model, in the code, after a random history of real machines had drawn this order.

**How it showed.** The audit failed a record for a standstill, though a deputy had kept the show going.

**Cause.** The interrupt ended the run before it had looked whether it was deposed, so the record did not say where it had left the show.

**Fix.** A run also looks once its hub has halted.

**Tests.** `test_w222_` in `tests/cluster/test_deputys_promises.py`.
