# A second urgent photo joined the incident of the first

**Found by** the fourth clients tester, a model. A new post had an urgent photo from a catch-up. The sender's next photo, from 500 m away, joined that incident and was shown at its position.

**Cause.** A post pairs a text from a catch-up with an equal later one, which may be its resent copy. All photos have the same text in the log.

**Fix.** Photos are never paired.

**Cost.** A photo that a catch-up has brought and that is also resent makes two incidents.

**Test.** `console.TestUrgentPhotoDoesNotJoinAnotherFromACatchUp` failed before the change.
