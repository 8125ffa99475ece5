# One read error replaced intact credentials

**Found by** the third operator's tools tester, a model. The fix that lets a node start with a damaged token had caused it.

**How it showed.** One failed read of `api.token` or of the TAK authority during a start gave the handheld new ones, which locked out every client.

**Cause.** The first `EIO` was taken for damage.

**Fix.** A credential that cannot be read is replaced only if it fails the store's test for a bad sector. Otherwise the start reads it again, and fails if the disk still does.

**Test.** `field.TestCredentialIsKeptAfterAReadErrorThatIsNoBadSector` fails without the fix.

**Cost.** A credential file that fails every read, even beyond its end, prevents the start until it is deleted, as in f086509.
