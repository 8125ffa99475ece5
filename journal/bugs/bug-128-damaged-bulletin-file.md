# Bug 128: one damaged bulletin file prevents every start

**Found by** the operator's tools tester, a model. An empty file in `bulletins/`, as a power loss during a copy leaves it, was only a fault while the node ran. At the next start it was fatal, and systemd restarted the node for ever.

**Cause.** `LoadKeyring` treated every unreadable or foreign bulletin as an error, although the store and any neighbor supply bulletins again.

**Fix.** It applies what verifies, and fails only if the device's own enrollment is missing. The polling of the directory reports the rest as the fault `bulletins`.

Looking for the same mistake showed the reverse one. I had assumed that `pem.Decode` stops at a damaged block, but it skips it without an error, so a damaged revocation in the
middle of a file vanished silently. The reader now compares the blocks with their delimiters. An operator's commands still refuse a damaged file, because they must see every earlier change.

**Test.** `identity.TestDeviceStartsWithDamagedAndForeignBulletinFiles`. **Cost.** None.
