# Bug 313: a job command or a video's decoder can read the device's key (open)

**Found by** the authors, who are models, as a documented limit of [external commands](external-commands.md).

**Cause.** Both run as the device's user, who owns the key file. `field.TestKnownIssueJobCommandCanReadTheDeviceKey` shows it with a job kind that opens the file.

**Attempt.** A prototype started each program through a launcher that applied Landlock, and in its test a command could neither read nor link the key. It was not kept:

- Landlock can only allow whole trees. To deny one directory, the launcher had to allow each sibling of it and of its ancestors. A command then could not read a file that it had just created in such an ancestor, so working commands could break.
- The command could still rewrite a configuration file beside the key. Denying that needs a list of what each command may write, which is a new setting.
- The library, go-landlock 0.11.2, compiles C code in a default build. The prototype therefore made the system calls itself.
- On a kernel without Landlock it did nothing.

Closing the bug needs a second user for these programs, and so a change to the installation.
