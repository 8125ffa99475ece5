"""Draws what cameras burn into their pictures: timestamps, readouts, logos, icons and reticles."""

import math
import random
import string
from pathlib import Path

import matplotlib
import numpy as np
from PIL import Image, ImageDraw, ImageFont

FONT_PATHS = [
    path
    for pattern in ("DejaVuSans.ttf", "DejaVuSans-*", "DejaVuSansMono*", "DejaVuSerif.ttf", "DejaVuSerif-*", "STIXGeneral*", "cm[rbst][s1t]*")
    for path in sorted(Path(matplotlib.get_data_path(), "fonts", "ttf").glob(pattern))
    if path.stem != "cmsy10"
]
SYMBOLS = "◆◇◈●○◉◎■□▣▲△▼▶◀★☆✦✚✕✛✜⊕⊗⌂⚡⚠☀☁❄♦←↑→↓↔↕℃℉°±εΔΩ§¶#%&@"
WORDS = ("Max", "Min", "Avg", "Spot", "Box", "REC", "ZOOM", "IR", "GPS", "ALT", "WHOT", "NUC", "Auto", "Dist", "AGL", "Cam")


def draw_token(generator: random.Random) -> str:
    number = generator.randint
    return generator.choice(
        [
            f"{number(2000, 2039)}-{number(1, 12):02}-{number(1, 28):02}",
            f"{number(0, 23):02}:{number(0, 59):02}:{number(0, 59):02}",
            f"{generator.uniform(0, 180):.{number(0, 6)}f}{generator.choice(['N', '°E', 'W', '°S', 'm', '°C', 'x', '%', ''])}",
            generator.choice(WORDS),
            "".join(generator.choices(string.ascii_uppercase, k=number(1, 6))),
            "".join(generator.choices(string.ascii_letters + string.digits, k=number(1, 8))),
        ]
    )


def draw_text(canvas: ImageDraw.ImageDraw, generator: random.Random, side: int, fill: tuple[int, int]) -> None:
    size = round(10 * 9 ** generator.random())
    font = ImageFont.truetype(generator.choice(FONT_PATHS), size) if generator.random() < 0.85 else ImageFont.load_default(size)
    if generator.random() < 0.3:  # an icon with a caption
        font = ImageFont.truetype(generator.choice(FONT_PATHS[:4]), size + 12)
        text = generator.choice([*SYMBOLS, *[""] * 20]) + "".join(generator.choices(string.ascii_uppercase, k=generator.randint(0, 5)))
    else:
        text = "\n".join(" ".join(draw_token(generator) for _ in range(generator.randint(1, 4))) for _ in range(generator.randint(1, 3)))
    origin = (generator.randint(-side // 8, side * 3 // 4), generator.randint(-8, side - 16))
    if generator.random() < 0.2:
        left, top, right, bottom = canvas.multiline_textbbox(origin, text, font)
        canvas.rectangle((left - 5, top - 5, right + 5, bottom + 5), (255 - fill[0], generator.randint(60, 255)))
    stroke_width = generator.choice([0, 0, 0, 1, 2, 3])
    stroke_fill = fill if generator.random() < 0.2 else (255 - fill[0], fill[1])
    canvas.multiline_text(origin, text, fill, font, stroke_width=stroke_width, stroke_fill=stroke_fill)


def draw_logo(canvas: ImageDraw.ImageDraw, generator: random.Random, side: int, fill: tuple[int, int]) -> None:
    """Draws an emblem with rotational symmetry and a word in thick letters, stretched and sheared."""
    mask = Image.new("L", (384, 64))
    logo = ImageDraw.Draw(mask)
    order = generator.randint(2, 6)
    for radius, level in ((30, 255), (generator.uniform(10, 28), 0), (generator.uniform(0, 10), 255))[: generator.choice([0, 2, 2, 3])]:
        radii = [radius * generator.uniform(0.5, 1) for _ in range(generator.randint(2, 4))] * order
        angles = [2 * math.pi * index / len(radii) for index in range(len(radii))]
        logo.polygon([(48 + length * math.cos(angle), 32 + length * math.sin(angle)) for length, angle in zip(radii, angles)], level)
    font, stroke_width = ImageFont.truetype(generator.choice(FONT_PATHS), generator.randint(36, 56)), generator.randint(0, 3)
    left, spacing = 86.0, 2 * stroke_width + generator.uniform(-3, 8)
    for letter in generator.choices(generator.choice([string.ascii_uppercase, string.ascii_letters]), k=generator.randint(2, 6)):
        logo.text((left, 32), letter, 255, font, "lm", stroke_width=stroke_width)
        left += font.getlength(letter) + spacing
    mask = mask.transform(mask.size, Image.Transform.AFFINE, (1, generator.choice([0, 0, 0.25]), 0, 0, 1, 0), Image.Resampling.BILINEAR)
    height = round(14 * 7 ** generator.random())
    mask = mask.resize((round(6 * height * generator.uniform(0.75, 1.5)), height))
    canvas.bitmap((generator.randint(-side // 4, side // 2), generator.randint(-8, side - 16)), mask, fill)


def draw_marker(canvas: ImageDraw.ImageDraw, generator: random.Random, side: int, fill: tuple[int, int]) -> None:
    x, y, radius, width = generator.randint(0, side), generator.randint(0, side), generator.randint(8, 60), generator.randint(2, 5)
    kind, gap = generator.choice(["reticle", "corners", "scale", "strokes"]), radius * generator.choice([0, 0.3, 0.5])
    if kind == "reticle":
        for dx, dy in ((1, 0), (-1, 0), (0, 1), (0, -1)):
            canvas.line((x + dx * gap, y + dy * gap, x + dx * radius, y + dy * radius), fill, width)
        canvas.circle((x, y), gap, None, fill, width)
    elif kind == "corners":
        for dx, dy in ((1, 1), (-1, 1), (1, -1), (-1, -1)):
            corner_x, corner_y = x + dx * 2 * radius, y + dy * 2 * radius
            canvas.line((corner_x - dx * radius / 2, corner_y, corner_x, corner_y, corner_x, corner_y - dy * radius / 2), fill, width)
    elif kind == "scale":
        for offset in range(6 * radius):
            canvas.line((x, y - offset, x + 5 * width, y - offset), (offset * 255 // (6 * radius), 255))
    else:  # a row of square glyphs that are made of strokes, as in Chinese text
        for index in range(generator.randint(2, 7)):
            for _ in range(generator.randint(4, 9)):
                x0, y0, x1, y1 = (generator.uniform(0, radius) for _ in range(4))
                x1, y1 = generator.choice([(x0, y1), (x1, y0), (x1, y0), (x1, y1)])
                left = x + index * radius * 1.15
                canvas.line((left + x0, y + y0, left + x1, y + y1), fill, 1 + radius // 14)


def render_overlay(side: int, seed: int) -> np.ndarray:
    """Returns the intensity and the opacity of a random overlay, as bytes of shape (2, side, side)."""
    generator = random.Random(seed)
    canvas_side = side * generator.choice([1, 2, 2])
    fill = (generator.choice([255, 255, generator.randint(170, 255), 0]), generator.choice([255, 255, generator.randint(90, 255)]))
    picture = Image.new("LA", (canvas_side, canvas_side), (fill[0], 0))
    for _ in range(generator.randint(1, 4)):
        generator.choice([draw_text, draw_text, draw_text, draw_marker, draw_logo, draw_logo])(ImageDraw.Draw(picture), generator, canvas_side, fill)
    return np.array(picture.resize((side, side), Image.Resampling.BOX)).transpose(2, 0, 1)
