# Bug 313: a job command or a video's decoder can read the device's key

**Found by** the authors, who are models, as a documented limit of [external commands](../external-commands.md).

**Cause.** Both run as the device's user, who owns the key file.

**First attempt.** A prototype started each program through a launcher that applied Landlock, and in its test a command could neither read nor link the key. It was not kept:

- Landlock can only allow whole trees. To deny one directory, the launcher had to allow each sibling of it and of its ancestors. A command then could not read a file that it had just created in such an ancestor, so working commands could break.
- The command could still rewrite a configuration file beside the key. Denying that needs a list of what each command may write, which is a new setting.
- The library, go-landlock 0.11.2, compiles C code in a default build. The prototype therefore made the system calls itself.
- On a kernel without Landlock it did nothing.

**Wrong guess.** We concluded that the fix needs a second user. A mount namespace can deny single paths, which Landlock cannot.

**Fix.** Each such program starts through a launcher in new user and mount namespaces. The launcher covers `devices/` and `authority.key`, also in the installer's backups, drops its capability and executes the program.
That takes no library, C code or setting. The user namespace also denies the route through the node's `/proc` entries. The packaged service cannot write its configuration or program.

**Test.** `field.TestJobCommandCannotReadTheDeviceKey`, `field.TestDecoderCannotReadTheDeviceKeyOrItsBackup` and `sandbox.TestUnprivilegedCommandLosesOnlyTheHiddenPaths`.
The last one also passed with the service's empty capability set and `no_new_privs`, but it was not run under systemd.

**Cost.** The launcher needed about 7 ms to start. Set-user-ID programs gain no privileges, as was already so under the service.
Root can undo the mounts, the data directory stays readable, and a system without user namespaces only gets a warning.

**An inaccessible backup.** The second devices tester, a model, found that one backup that the node could not enter turned all hiding off, and that `autopilot.signing_key_file` stayed readable. The launcher now covers such a directory as a whole, and that file too (`sandbox.TestUnprivilegedCommandLosesOnlyTheHiddenPaths`, `field.TestDecoderCannotReadTheDeviceKeyOrItsBackup`).

**The signing key's backup.** The fourth operator's tools tester, a model, installed an export twice, and a command read `mission.~1~/signing.key`. As installed, the configured path is a link beside the mission directory,
so the code that looked for the same name in each backup skipped it. The earlier test had no such link. Resolving the link would still miss a key that had another name in an earlier export.
The launcher therefore covers each backup as a whole, an interrupted installation's `mission.new`, and the backup of a file that the link has replaced (`field.TestCommandCannotReadTheInstallersCopiesOfALinkedKey`).
A command can no longer use any file in such a backup.
