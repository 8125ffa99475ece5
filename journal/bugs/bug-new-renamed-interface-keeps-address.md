# A renamed interface kept the radio's address

**Found by** the third operator's tools tester, a model.

**How it showed.** The phones' adapter appeared as `wlan0` and was renamed to `ap0`. The radio then appeared as `wlan0`. Both had the radio's address, and the route to the drones used `ap0`.

**Cause.** The udev rule for late radios gave the address to whichever interface had the name at that moment.

**Fix.** The rule first removes the addresses of other names from the interface that was added or renamed. It leaves every other address.

**Test.** `packaging.TestInterfaceThatAppearsLateGetsItsAddress` has this case, and fails without the fix. **Cost.** One shell for each interface event.
