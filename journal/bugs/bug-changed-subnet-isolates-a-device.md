# Following the advice for a full subnet isolated the new device

**Found by** an independent test of the operator's tools.

**How it showed.** After a `replace` in a full /24, `export` advised a shorter prefix. The replacement, exported with it, had no link to any drone.

**Cause.** The prefix decides the broadcast address and each handheld's address, and nothing compared an export with the earlier ones.

**Fix.** The advice says that every device must be installed again. `export` refuses some devices if another member's directory in the same output directory has another subnet for the same interface.
A record of the subnets in `mission/` was rejected: it would also refuse an operator who tries one device, corrects the template and tries again.

**Open.** If the earlier exports were deleted, only the advice protects.

**Tests.** `provision/earlier_export_test.go`. **Cost.** An export of some devices reads one small file for each other member.
