# A photo that the handheld could not convert blocked later chat

**Found by** the fourth clients tester, a model, by reading. If the photo converter never starts, the handheld answers 503 `unavailable`. The page repeated the photo without limit, and later texts, urgent ones included, waited behind it.

**Fix.** After five such responses the photo is shown as not sent, with the reason and **Retry**, and the queue continues. Texts and lost connections are still repeated without limit.

**Cost.** A photo can need **Retry** if the handheld is unavailable for 5 s for another reason.

**Test.** "sends a text behind a photo that the handheld cannot convert" in `test/interop/browser-state.test.js` fails without the fix.
