# The start of a stream's password was printed

**Found by** an independent check of the earlier fix for passwords in a URL's path. `rtsp://admin:12/key=rest@camera` printed as `rtsp://admin:12/key=xxxxx`.

**Cause.** A password that is not percent-encoded can end the URL's authority early. `RedactSource` looked for the `@` only up to the first name of a secret, so that an `@` in a path's password would not hide the host.
A slash in the user name, as in `rtsp://ad/min:secret@camera`, printed the whole password.

**Fix.** If an `@` follows the authority and a `:` precedes that `@`, only the scheme is printed. The two readings of such a URL cannot be told apart.

**Cost.** `rtsp://camera:554/stream@1` is named only as `rtsp://`.

**Test.** `video.TestRedactionRemovesAPasswordWithAnySeparator`.
