# 664: Imports changed or dropped parts of a file in silence

**Found by** independent tests of outside formats and of limits.

**The invariant:** each part of an imported file is used as it is, or named in a note or an error. Memory is bounded before decoding.

| How it showed | Cause | Fix |
|---|---|---|
| A map in EPSG:3395 was drawn 21 km off | The metadata's projection was not read | `crs`, `srs`, `projection` and `profile` must name Web Mercator |
| A map with `scheme=xyz` was mirrored | That key, which MBTiles does not define, decided alone | `bounds` or `center` decide if only one direction agrees with them. That also corrects a file with rows from the north and no key |
| A detailed village hid the region around it | Drawn zoom levels were transparent beside their children | They start from the nearest ancestor in the file |
| A map in WAL mode on read-only media was "damaged" | SQLite wanted to create files beside it | It is opened as immutable unless it has a journal |
| "Do not enter the mill" was dropped from a description | Child elements were skipped, an HTML object was ignored, markup used up the 1,000 characters, and a cut had no note | HTML becomes text, and a cut is quoted in a note |
| Further attributes, overlays, links, long names and renamed sectors had no note | The same kind, found while fixing | Each has a note, except attributes of style |
| Closed lines of a `MultiLineString` were no sectors | They were counted as other shapes | Each part is a line |
| The console's own export imported as duplicates | The UID hashes the first name and the order of the corners | A sector with the same present name and outline, in any direction, takes the existing UID. Stored UIDs stay valid |
| `Snippet`, `address`, untyped `ExtendedData`, `class` and a collection's description had no note | The reader listed the elements to name | It names every other child of a placemark, except those of the view. `class` is ignored only for CalTopo's two values |
| A hole counted as search area, and got a cell | An outline is one ring | The hole joins the ring along an edge of no width, against its direction. A second ring in the marker was rejected, because an earlier release would draw the hole as area |
| A hole across the outline added ground, and two holes gave their overlap back, as a check of the previous fix showed | Only one point of a hole was checked | A hole with over 1% of its area outside the remaining sector stays in, with a note |
| A cell was 2 m wide | Each cut square was a cell | A remainder below 4% of a square joins a larger neighbor that it touches, in the same way |
| `bounds` with the wrong sign mirrored a conforming map | Such a file equals one with rows from the north | The mission's origin decides: `bounds` never move a map away from it |
| A KMZ of 15 KB took 3.1 GB | All features were decoded before any was counted | Features are decoded one at a time, and markup, depth and a shape's parts are counted first. The post's peak is 94 MiB for that file |

Text is taken as HTML only if it has a known tag, and unknown tags stay. Treating every `<` as markup would have dropped "Call &lt;Anna&gt;".
A global limit on objects was rejected, because a real file with 100,000 track points beside its sectors would have met it.

Of 68 variants of a GeoJSON and a KML file, none was misread in silence, and each refusal named its cause.

**Tests.** `tiles/georeference_test.go`, `sector/file_test.go`, `sector/hole_test.go` and `console.TestImportRecognizesAnExportedSectorAndNamesARenamedOne`.

**Open.** A file with `scheme=xyz` and neither `bounds` nor `center` is taken at its word; `map add` warns if the map then misses the mission's origin. A file that is wrong in both its `bounds` and its rows cannot be told from a right one for another place.
