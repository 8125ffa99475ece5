# Restarts without free inodes used up the mayday reserve

**Found by** the third operator's tools tester, a model.

**How it showed.** A post's disk had free blocks but no free inode. After five restarts its own mayday got the status 507, and it took no incoming one. A quota had the same effect.

**Cause.** The log knew only in memory that it could not create a file. Each start believed the free space again, and gave ordinary messages the rest of a log file that came from the reserve.

**Fix.** A start that finds fewer spare files than the reserve tries to create them, and so learns whether the disk is still full.

**Test.** `store.TestRestartsWithoutFreeInodesKeepTheUrgentReserve` fails at the sixth start without the fix. My first version passed on the old code, because its mayday of four bytes always fitted the end of the full file.

**Cost.** The first start after a full disk creates up to two files of 2 MiB.
