# D8: disks that had been full were called damaged

**Found in** the project's own documents. After every controller's disk had filled and been freed, the store stayed jammed, and advised removing intact folders.

**Cause.** Reading a disk meant running etcd on it. When that failed for lack of room it counted as damage, and the verdict stood for the whole wait.

**Fix.** `Unwritable` is an outcome of its own, never remembered as a verdict. The controller stands aside, says why, and tries again each second. When too few
are left, the log and the page name them. The line about damage no longer advises removing anything.

**A first version** knew only "no space left". An existing test, which limits the size of files, then failed now and then: the able controller founded and
left again without a pause, and the others crashed after ten tries. Nobody founds now unless a majority can write.

**Tests.** `test_the_store_goes_on_by_itself_once_every_full_disk_is_freed` and `test_data_on_a_full_disk_is_not_called_damaged`. With three real file systems
filled, the page named the cause, and two more epochs had been committed 1.1 s after they were freed.

**Cost.** A member needs 64 MB free to start, as etcd always did.
