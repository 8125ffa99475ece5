# 667: The planner and the node read a country's rules differently

**Found by** an independent test of outside formats, on Linux's simulated Wi-Fi cards.

**How it showed.** In India the planned third radio never sent. In Korea every drone refused the planned width. After a card had announced its own country, a drone never started again (row 661).

**Cause.** The database and nl80211 each had their own conversion into rules. Only the first widened rules with an automatic width, and neither read the DFS region, without which the kernel refuses radar detection.
The node also accepted only the mission's two letters, but Linux names an intersection of countries `98`, and then ignores further requests.

**Fix.** Both sources pass through `wifi.completeRules`. With `98`, the node uses what both the kernel and the database's entry for the mission's country allow, because the intersection may be one of other countries.

The first attempt read the database from `/lib/firmware`, and still failed in the guest, whose kernel has another `firmware_class.path`. The node now reads the file that the kernel loads.

**Tests.** `wifi.TestDatabaseGivesTheChannelsForTheOutdoors`, which failed before; `TestAutomaticWidthSpansTheAdjoiningRules` and `TestIntersectionOfTheKernelAllowsOnlyWhatTheCountryAllowsToo`, of the new functions.
The three cases failed on the simulated cards before, and pass now.

**Open.** A card with a regulatory domain of its own can bar channels that the global rules allow. The node reads only the global ones. That is a lead, and was not reproduced.
