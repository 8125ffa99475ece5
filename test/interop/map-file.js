// Writes a map of invented terrain with GDAL, as an operator would, and reads what a page has drawn of it.

import { execFileSync } from "node:child_process";
import { writeFileSync } from "node:fs";
import { join } from "node:path";

const METRES_PER_DEGREE = 111_195;
// The map is a square with this south-west corner, in metres from the origin.
const [CORNER_METRES, SIDE_METRES, SIDE_PIXELS] = [-1500, 5400, 2160];
// Its center is on no line of the map's grid.
const LANDMARK = { x: 3513, y: 3417, halfSideMetres: 12 };
export const LANDMARK_COLOR = [200, 0, 200];
const ATTRIBUTION = `<a href="https://tiles.invalid/">&copy; Valley survey</a> &amp; friends<img src="https://tiles.invalid/logo.png" onerror="document.title='injected'">`;

export const movePosition = ({ latitude, longitude }, eastMetres, northMetres) => (
  { latitude: latitude + northMetres / METRES_PER_DEGREE, longitude: longitude + eastMetres / METRES_PER_DEGREE / Math.cos((latitude * Math.PI) / 180) });
// getLandmark returns the center of a square of 24 m in LANDMARK_COLOR.
export const getLandmark = (origin) => movePosition(origin, LANDMARK.x, LANDMARK.y);

function getTerrainColor(x, y) {
  if (Math.max(Math.abs(x - LANDMARK.x), Math.abs(y - LANDMARK.y)) < LANDMARK.halfSideMetres) return LANDMARK_COLOR;
  const valleyMetres = y - 700 - 260 * Math.sin(x / 520) - 70 * Math.sin(x / 170);
  const getHeight = (east, north) => 0.16 * Math.abs(valleyMetres + north - y) + 45 * Math.sin(east / 410 + Math.sin(north / 330)) * Math.cos(north / 470) + 12 * Math.sin(east / 130 + north / 190);
  if (Math.abs(valleyMetres) < 14) return [120, 176, 226];
  if (Math.abs(y - 420 - 0.12 * x - 90 * Math.sin(x / 600)) < 6) return [226, 130, 70];
  const band = Math.floor(getHeight(x, y) / 20);
  if (band !== Math.floor(getHeight(x + 3, y) / 20) || band !== Math.floor(getHeight(x, y + 3) / 20)) return [178, 140, 96];
  return Math.sin(x / 290 + 2 * Math.sin(y / 370)) + Math.cos(y / 240 + Math.sin(x / 510)) > 0.45 ? [186, 220, 170] : [243, 239, 226];
}

// writeMapFile returns the path of an MBTiles file with one zoom level, which is what gdal_translate writes.
export function writeMapFile(directory, name, origin, tileFormat = "PNG") {
  const [imagePath, path] = [join(directory, `${name}.ppm`), join(directory, `${name}.mbtiles`)];
  const pixels = Buffer.alloc(3 * SIDE_PIXELS ** 2);
  const toMetres = (index) => CORNER_METRES + ((index + 0.5) * SIDE_METRES) / SIDE_PIXELS;
  for (let index = 0; index < SIDE_PIXELS ** 2; index++) pixels.set(getTerrainColor(toMetres(index % SIDE_PIXELS), toMetres(SIDE_PIXELS - 1 - Math.floor(index / SIDE_PIXELS))), 3 * index);
  writeFileSync(imagePath, Buffer.concat([Buffer.from(`P6 ${SIDE_PIXELS} ${SIDE_PIXELS} 255\n`), pixels]));
  const [northWest, southEast] = [movePosition(origin, CORNER_METRES, CORNER_METRES + SIDE_METRES), movePosition(origin, CORNER_METRES + SIDE_METRES, CORNER_METRES)];
  const corners = [northWest, southEast].flatMap(({ latitude, longitude }) => [longitude, latitude]).map(String);
  execFileSync("gdal_translate", ["-q", "-of", "MBTILES", "-co", `TILE_FORMAT=${tileFormat}`, "-a_srs", "EPSG:4326", "-a_ullr", ...corners, imagePath, path]);
  // GDAL has no option for the attribution.
  execFileSync("python3", ["-c", "import sqlite3, sys; sqlite3.connect(sys.argv[1], isolation_level=None).execute(\"INSERT INTO metadata VALUES ('attribution', ?)\", sys.argv[2:])", path, ATTRIBUTION]);
  return path;
}

// readMapColor runs in a page. It moves the map to position, at scale pixels per metre, and returns the color at the center.
export async function readMapColor({ position, scale }) {
  const { map } = await import(location.pathname === "/" ? "/assets/map-view.js" : "/console/map.js");
  const { atlas, projectPosition } = await import("/assets/atlas.js");
  if (!atlas.origin) return [-255, -255, -255];
  map.viewport.moveTo(projectPosition(atlas.origin, position), scale);
  await new Promise((resolve) => requestAnimationFrame(() => requestAnimationFrame(resolve)));
  return [...map.canvas.getContext("2d").getImageData(map.canvas.width / 2, map.canvas.height / 2, 1, 1).data].slice(0, 3);
}
