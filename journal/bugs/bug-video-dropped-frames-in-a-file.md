# A recording without three H.264 frames read "no person detected"

**Found by** an independent test of the clients.

**How it showed.** Three frames were removed from a clip without a new encoding, as a recorder of a stream does. The detector then missed the person in the wrongly predicted frames. The verdict was `nobody_found`, and the post showed that ground as searched.

**Cause.** An H.264 decoder conceals a lost reference picture without a message. Only RTSP streams were checked for steps in their timestamps.

**Fix.** A pass over the slice headers checks that `frame_num` has no gap (`video/lost_reference.go`). The frames from a gap to the next key frame are damaged.
The finder proposed the streams' check of timestamps. It would also flag each sound file with a variable frame rate, such as that of a camera which pauses for its shutter, and miss a recorder that numbers its frames again.

**Cost.** For 60 s of 640 × 512 pixels at 30 frames a second, ffmpeg takes 0.24 s of processor time for that pass, against 3.1 s for the decoding (one run).

**Tests.** `video/lost_reference_test.go`, with dropped frames in three containers, and four sound encodings.

**MPEG-4 Part 2** numbers no frames, so its files get the streams' check of timestamps after all: a step of over 1.5 intervals before a frame that is no key frame. A pause before the encoder is flagged too,
which is the safer error. `vop_rounding_type` alternates in some encoders, but could show only an odd number of lost frames. A loss among the first five frames, or with new timestamps, is not seen.

**Open.** A loss of a multiple of the modulus of `frame_num`, often 16 reference frames, or of one fewer, is not seen. H.265 decoders report a missing reference themselves. MPEG-4 Part 2 is [checked by its timestamps](bug-camera-leads.md), and other codecs are not, nor is H.264 that allows gaps in `frame_num`.
