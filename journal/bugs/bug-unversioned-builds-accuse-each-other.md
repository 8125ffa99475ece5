# Drones of two unversioned builds excluded each other

**Found by** an independent check that ran two drones of 843f9177 beside two of the present source, all built without a version stamp.

**How it showed.** Within 80 scans, two healthy drones had the fault `processor` ("replace its computer") and took no more scans, and their earlier results were doubted. Four drones of one build showed nothing.

**Cause.** The build ID took the module version for the identity of the source. That is `(devel)` for every build without Git's information, as from an archive, and the same for all modifications of one commit.
The fix of [634](bug-634-nobody-without-a-search.md) added a warning to the output of an empty scan, so such builds compared their outputs and disagreed. The packages have a version, and so have different IDs.

**Fix.** `executor/build_id.go` adds a digest of the executable's first 64 KiB, which hold Go's build ID, unless the version names a tag or an unmodified commit.

**Options.** A revision number of the outputs would be forgotten at the next change. Leaving the warnings out of the digest would cover only this change.

**Cost.** Unversioned programs that were compiled separately may differ although their source is the same. Their drones then do not repeat each other's scans.

**Tests.** `executor.TestBuildIDDiffersFromThatOfEarlierUnversionedBuilds` and `TestProgramIdentityDependsOnTheExecutableUnlessTheVersionNamesTheSource`. The mixed swarm has no fault and no correction with the fix.
