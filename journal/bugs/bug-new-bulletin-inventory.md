# A long bulletin inventory starves the group key

**Found by** the second operator's tools tester, a model, from a lead. With 4,000 later enrollments and 200 revocations, a returning drone never got the last key bulletins, so a mayday did not arrive.

**Cause.** An inventory was cut at 8,000 IDs. The limit of 8,000 bulletins does not count key bulletins, of which each enrollment after a revocation adds one. The neighbor
took the unlisted bulletins for missing, and filled every batch with them.

**Fix.** A longer inventory is sent in parts, divided by the remainder of the IDs. Shorter inventories are unchanged, so the packet version stays.

**Test.** `bulletin.TestGroupKeySpreadsInAMissionWithMoreBulletinsThanOneInventoryLists`. **Cost.** None below 8,000 bulletins.
