# A radio that appears after the service has started gets no address

**Found by** the second operator's tools tester, a model, by reading the unit file. The network fixer, a model, then ran the unit's two commands in a network namespace and added `wlan0` 3 s later.
The handheld's mayday did not arrive in 30 s. A USB radio that starts slowly or resets has this effect.

**Cause.** Only `ExecStartPre` set the addresses. The node keeps running without an interface, so that step never ran again.

**Fix.** The package has a udev rule that runs the same command when an interface is added or renamed. With it, the mayday arrived 0.4 s after the interface. Letting the node set its own address would have
given `CAP_NET_ADMIN` to the process that parses all input.

**Test.** `packaging.TestInterfaceThatAppearsLateGetsItsAddress` runs a real udev daemon in private namespaces, and fails without the rule. Neither systemd nor a real adapter was tried.

**Cost.** One run of `ip` for each new interface. Bringing the radio up and joining its network remain the operator's setup, which must also run each time.

**A fault of the fix.** The test failed once in CI. The kernel announces a rename before the new name resolves, so the rule's command could miss the interface.
The rule now first runs `ip link set dev lo`, which changes nothing but waits for the rename's lock. In a loop of 2,400 renames, setting the address failed 14 times without that command, and never with it.
