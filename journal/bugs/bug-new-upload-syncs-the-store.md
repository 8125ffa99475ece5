# A video upload failed because the store removed a file

**Found by** CI on a busy host. Two API tests got the status 507, "the handheld's disk refused the video", with the name of one of the store's index files.

**Cause.** To make a video's directory durable, the upload called a function that syncs a whole tree, and gave it the data directory. It so opened every file of the store, and failed if one had just been removed.
A `lost+found` that the service cannot open would fail every upload.

**Fix.** The upload syncs only its own directory and the two above it. The function's other two callers give it a directory that they have just written.

**Test.** `clips.TestUploadOpensNoOtherFileOfTheDataDirectory` fails without the fix. **Cost.** None.
