# T7: one controller's full disk made every start exit 2

**Found in** the project's own documents.

**Cause.** Any failed write in a controller's start was an error that ended it, and a start in which every disk must be heard then had no way on.

**Fix.** A controller that cannot write still reads its disk and testifies. It stands aside, is listed as out, and tries again each second, while the others found the store.

**A first version** slept for that second before it read its disk, and was first in line again when it woke. So it founded, failed and slept for ever. The test caught it.

**Test.** `test_the_store_starts_though_one_disk_is_full_and_takes_it_in_once_it_is_freed`. A run also started and committed with a real file system full.

**Cost.** A full folder of 0.1.0 or 0.2.0 cannot be read until there is room for a copy of it, so the first start after an upgrade waits for that, and says so.
