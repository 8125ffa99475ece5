# With `access_peers`, an enrolled handheld never found a gateway

**Found by** an independent test of the operator's tools.

**How it showed.** A replacement heard no drone, but a listed handheld that had one. Its mayday was still `queued` after 40 s. A handheld of the first roster took 0.9 s.

**Cause.** A listed peer that is silent gets one broadcast in 250 ms, and a gateway is silent by design. An enrolled handheld sends its certificate just before each call, so every call was dropped.

**Fix.** A probe of a silent peer is up to four broadcasts of one tick, whose room in the send buffer is reserved together. Charging them one by one would let the certificates for a long list use it up.

**Test.** `udp.TestSilentPeerGetsAllBroadcastsOfOneTick`. **Cost.** A list of silent peers that exceeds the buffer is probed in more turns.
