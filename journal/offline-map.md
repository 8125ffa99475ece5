# The offline map

## Problem

The console's map was a black grid, and a rescuer got only "330 m E". Nobody could tell a river or a cliff from the way to a finding, and a hazard could be marked only from TAK.

## File format

| Option | Cost | Result |
|---|---|---|
| MBTiles through `modernc.org/sqlite` | 8 modules. The binary grows from 53.3 to 59.9 MB, and its start by 0.3 ms (`GODEBUG=inittrace=1`) | Chosen. GDAL 3.6 and QGIS write it |
| PMTiles through `protomaps/go-pmtiles` 1.31 | Its one package imports the SDKs of three cloud providers and a second SQLite binding: 88 modules for a program that calls one function | Not linked. A PMTiles file gets an error that names a converter, whose source was read but which was not run |
| An own PMTiles reader | Not built | GDAL 3.6 cannot write a file to test it with |

## Import instead of a copy

The first plan was to check the file and link it. GDAL's output decided against that: `gdal_translate` writes only the deepest zoom level, and the others need
`gdaladdo`, which users forget. A phone that shows 5 km at level 17 would request some 900 tiles. So `map add` rewrites the file and draws the missing levels, until one has at most four tiles.
That also removes every other difference between writers (views, a missing index, WAL mode, `scheme=xyz`, wrong `bounds`), and a damaged tile is found at the operator's desk.
It costs 3.4 ms of processor time a tile, and the images that a file shares between rows are stored once for each row.

## Drawing

The pages already drew in the mission's equirectangular frame. A tile's corners are converted to that frame and its image is stretched between them. The error in the middle of a tile of height
h at latitude φ is h² tan φ / 8R, which is below one of its pixels for h < 100 km at 61°. A browser test finds a landmark of 24 m within 5 m at that latitude, 5 km from the origin.

- Searched ground is translucent green, and so is a forest on most maps. Over tiles it is therefore hatched.
- The console draws tiles at 30% opacity. At 42% the links and handhelds were hard to see on a light map.
- A page requests two tiles at a time, because a browser has six connections and Safari gives a mayday no pool of its own.
- The card of a tapped spot first covered that spot on a phone with three banners. The map now pans.

## Searched ground on a rescuer's handheld

A team's handhelds already had their ground events, but only a command post drew them, from a second record of each event. A rescuer evicts those events without telling the log, so that record would
have grown without bound, and an upgraded store would have lacked it. A rescuer therefore draws from the events themselves, and reads them only once a page has asked.
Sending all ground to everybody was not tried: it would multiply the largest stream of events by the number of handhelds.

## The map delayed maydays under a flood of findings

`console-load.js` had not been run since the mission log. With the map it took 13 minutes, and a verdict 15 s. The first guess was that the new queries read every finding. They do not: the browser's timings
showed that every query of the log waited about 2 s in the server, also before the map. A pass of the fold ran until its queue was empty, and at 300 findings a second on a busy host that never happened, so each
query waited out its limit. The three new pollers then filled the browser's six connections, and the request that shows maydays queued behind them.

A pass now ends once the changes from its start are folded, and the map's layers use one connection in turn. The two changes were measured only together. These are medians of four rounds with 8,000 findings, at a load average of 90 to 190,
and each version ran beside the one before the map:

| Version | Mayday on the screen | Verdict stored | Ranked list |
|---|---|---|---|
| Before the map, two runs | 1.6 and 1.8 s | 5.3 and 17 s | 2.8 and 2.1 s |
| With the map and tasks | 3.6 s | 15 s | 8.0 s |
| With both changes (890208ae) | 0.26 s | 0.27 s | 0.14 s |

## Hazards

A hazard is an ordinary marker with a UID prefix, so it needs no new event and TAK shows it. It goes to all hands, because the default audience of a marker, the team and the posts, would hide a fire from the next team.
