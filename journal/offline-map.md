# The offline map

## Problem

The console's map was a black grid, and a rescuer got only "330 m E". Nobody could tell a river or a cliff from the way to a finding, and a hazard could be marked only from TAK.

## File format

| Option | Cost | Result |
|---|---|---|
| MBTiles through `modernc.org/sqlite` | 8 modules. The binary grows from 53.3 to 59.9 MB, and its start by 0.3 ms (`GODEBUG=inittrace=1`) | Chosen. GDAL 3.6 and QGIS write it |
| PMTiles through `protomaps/go-pmtiles` 1.31 | Its one package imports the SDKs of three cloud providers and a second SQLite binding: 88 modules for a program that calls one function | Not linked. A PMTiles file gets an error that names a converter |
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

One case remains. If a handheld evicts the withdrawal of a scan and gets that scan only later, it shows the ground as searched after its next start. The command post does not.

## Hazards

A hazard is an ordinary marker with a UID prefix, so it needs no new event and TAK shows it. It goes to all hands, because the default audience of a marker, the team and the posts, would hide a fire from the next team.
