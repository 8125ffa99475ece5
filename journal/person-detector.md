# The person detector

**Problem.** AP50 of 0.85 on HIT-UAV in 0.2 s on one core, in Go without cgo. The hot-spot detector reaches 0.141 there,
with 77 false alarms per image: real scenes are full of small warm objects.

## The budget decided the network

| Kernel (3×3, 64 channels, busy EPYC core) | GFLOP/s |
|---|---|
| Portable Go | 3.1 |
| AVX2, 5 pixels × 16 channels in ten registers | 48 to 53 |

Go alone would allow 0.3 billion multiply-adds in 0.2 s, and assembly about 5 billion. The network takes 2.4 billion, to
leave a factor of two. Two 256-bit FMA units give 32 FLOP a cycle, about 100 GFLOP/s, so the kernel is at half of its
roofline, measured with the other hardware threads busy. AVX-512 and int8 were not tried; drones have Arm cores.

Five pixels per block divide every feature width of a 640-pixel image. Tensors have a zero border and channels last, so one
kernel with no edge cases serves every layer, and a residual addition is just its initial accumulator. The median person is
12×19 pixels, hence an output stride of 4. Only this one architecture was trained.

## Training

No GPU was available, so both stages ran on ten CPU cores in bfloat16, at 0.13 s per batch of 24 crops. Every seventh block of
100 consecutive frames was held out (203 images), since a random split would put near-duplicates on both sides.

| Weights | Holdout AP50 | Validation AP50 | Recall, false alarms at 0.4 (validation) |
|---|---|---|---|
| Stage 1: 8,000 steps without the holdout | 0.894 | 0.849 | 0.842, 1.19 |
| Stage 2: 8,000 more on all frames, with less inversion and rotation | (0.953, now trained on) | 0.887 | 0.889, 0.86 |

Stage 2 changed three things at once, so their separate gains are unknown. The validation set was read once per stage, and
stage 1's miss there is why stage 2 has less augmentation. The settings below were chosen on the holdout with stage 1. Longer
training was not tried.

| Suppression IoU | 0.6 | 0.5 | 0.4 | 0.3 | 0.4 with box voting | 0.3 with box voting |
|---|---|---|---|---|---|---|
| AP50 | 0.894 | 0.891 | 0.885 | 0.880 | 0.890 | 0.888 |

Chosen: 0.5 with voting (0.894). Without voting, 0.6 has the same AP50 and more duplicates.

| Threshold | 0.2 | 0.3 | 0.4 | 0.5 |
|---|---|---|---|---|
| Recall | 0.942 | 0.928 | 0.899 | 0.852 |
| False alarms per image | 7.6 | 3.6 | 1.8 | 0.8 |

Chosen: 0.4. A miss costs more than a second look, but below 0.4 each point of recall costs half a false alarm or more.

## Other resolutions

A 1280×1024 file is either a denser sensor, where people are twice as large, or a wider area, where they are not.

| Holdout AP50 | No scaling | Scale 0.7 | Scale 0.5 |
|---|---|---|---|
| Resized to 1280×1024 | 0.811 | 0.859 | 0.896 |
| Padded to 1280×1024 | 0.891 | 0.819 | 0.664 |

The first guess, 0.5, silently lost a third of the people in a wide image. 0.7 has the best worst case and half the cost of
no scaling. Enlarging small images is a clear gain: 0.861 against 0.677 at 320×256.

## Polarity and palettes

Detecting black-hot would need a classifier that can itself be wrong, and scanning both polarities doubles the time. Inverting
40% of the training crops gave 0.891 on black-hot against 0.894. At 25% in stage 2 the gap grew to 0.02 on the validation set.
Brightness recovers a monotonic palette (ironbow: 0.885) and not a rainbow (0.414), so false color always warns, unless the
file embeds sensor counts. All four false-color camera samples do.

## Wrong guesses and open problems

- Rotating a quarter of the crops was expected to make orientation irrelevant. Transposed images score 0.637 after stage 1 and
  0.642 after stage 2. Survivors lie down, so this is the most important gap. Next to try: uniform rotation and longer training.
- The kernel test first captured the selected kernel in a package variable, before `init` had chosen it, and so compared the
  portable kernel with itself. The benchmark exposed it by reporting 2.7 GFLOP/s for both.

## The hot-spot detector

The other built-in job kind needs no training: it subtracts the interpolated medians of 32-pixel tiles, and reports connected regions above
four robust standard deviations. A single threshold for the whole frame fails where sunlit and shaded ground differ by more than a person does, and a local mean is pulled up by the
warm object itself. These alternatives were not measured. It takes a few milliseconds, which lets the benchmark check every result, and it cannot tell a person from any other warm object.
