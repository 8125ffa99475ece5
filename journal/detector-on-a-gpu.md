# A teacher for the detector

**Problem.** 35% of the empty images give a detection, and a quarter of the half-covered people are missed. Three [earlier](joint-training.md) [attempts](wider-verifier.md) on processors only moved errors between those two,
which suggests a limit of capacity or of the labels. The aim was under 20% and a recall of 0.85.

**Nothing was trained, so the weights are unchanged.** Four requests for a GPU within an hour got none. The commands below ran for six seconds each on a processor, with a teacher of width 2, which only shows that they start.

```sh
python train.py train.csv backgrounds.csv teacher --width 3 --proposals-per-crop 0 --batch-size 256 --minutes 8 --learning-rate 3e-3
python train.py train.csv backgrounds.csv student --teacher teacher/checkpoint.pt --checkpoint checkpoint.pt --verifier-checkpoint verifier.pt \
  --proposals-per-crop 4 --batch-size 384 --minutes 8.5
```

The first question for that run is whether the teacher itself reaches the aim. If it does not, the labels are the limit, and no student will.

New weights must beat these figures of the present ones on the validation split, and then on the test split:

| `evaluate.py` | Recall | Empty images with a detection |
|---|---|---|
| `original`, `black-hot`, `transposed` | 0.890, 0.839, 0.770 | 41%, 71%, 66% |
| `real-12px`, `real-200px`, `real-rotated` | 0.80, 0.84, 0.81 | |
| `real-half-covered`, `rendered-half-covered` | 0.76, 0.71 | |
| `nobody-with-overlay` | | 57% |
