# Bug 307: `export` cannot be repeated, and accepts configurations that do not start

**Found by** the operator's tools tester, a model.

**After Ctrl-C**, a directory with a roster but no key counted as another device's, because the roster was created exclusively. The key alone now identifies a directory, and both files are written
atomically. Renaming a finished directory, as suggested, would have left the directories of earlier interruptions stuck. `addresses.ip`, without which the installer refuses a directory, is removed first and written last.
Test: `identity.TestExportThatWasInterruptedBeforeItsKeyCanBeRepeated`.

**Listen addresses, job kinds and tuning** were checked only while a node started. The two loaders, which `export` shares with the device, now check them, and also two servers on one port.
My first guess was to call the job kinds' whole check, but it looks for the program, which the operator's laptop need not have. Test: `provision.TestTemplateWithWhichADeviceWouldNotStartIsRefused`.

**Cost.** An export syncs each key and configuration as it writes them. This was not timed.
