package measure

import (
	"bytes"
	"encoding/binary"
	"encoding/gob"
	"encoding/json"
	"errors"
	"maps"
	"math"
	"slices"

	"github.com/klauspost/compress/zstd"
)

// Seconds is each second of a run. They are nearly all of a shard's report, so in JSON they are one compressed
// string, which loses nothing. Only the build that wrote a report is sure to read it.
type Seconds []*Second

// MarshalJSON packs the seconds.
func (s Seconds) MarshalJSON() ([]byte, error) {
	var packed bytes.Buffer
	w, err := zstd.NewWriter(&packed, zstd.WithEncoderLevel(zstd.SpeedBetterCompression))
	if err != nil {
		return nil, err
	}
	if err := errors.Join(gob.NewEncoder(w).Encode(s), w.Close()); err != nil {
		return nil, err
	}
	return json.Marshal(packed.Bytes())
}

// UnmarshalJSON reads what MarshalJSON wrote.
func (s *Seconds) UnmarshalJSON(text []byte) error {
	var packed []byte
	if err := json.Unmarshal(text, &packed); err != nil {
		return err
	}
	r, err := zstd.NewReader(bytes.NewReader(packed))
	if err != nil {
		return err
	}
	defer r.Close()
	return gob.NewDecoder(r).Decode(s)
}

// GobEncode writes each bucket's distance from the one before, and then each count's difference from the one before.
// Kept apart from the counts, the distances compress to almost nothing.
func (h Histogram) GobEncode() ([]byte, error) {
	var (
		distances, counts []byte
		last, count       uint64
	)
	for _, bucket := range slices.Sorted(maps.Keys(h)) {
		distances, counts = binary.AppendUvarint(distances, bucket-last), binary.AppendVarint(counts, int64(h[bucket]-count))
		last, count = bucket, h[bucket]
	}
	return slices.Concat(binary.AppendUvarint(nil, uint64(len(distances))), distances, counts), nil
}

// GobDecode reads what GobEncode wrote.
func (h *Histogram) GobDecode(encoded []byte) error {
	counts := bytes.NewBuffer(encoded)
	length, err := binary.ReadUvarint(counts)
	if err != nil {
		return err
	}
	var bucket, count uint64
	for distances := bytes.NewReader(counts.Next(int(min(length, uint64(counts.Len()))))); distances.Len() > 0; {
		distance, distanceErr := binary.ReadUvarint(distances)
		difference, countErr := binary.ReadVarint(counts)
		if err := errors.Join(distanceErr, countErr); err != nil {
			return err
		}
		bucket, count = bucket+distance, count+uint64(difference)
		h.add(bucket, count)
	}
	return nil
}

// GobEncode writes the names in order, so that they compress to almost nothing, and then each figure in thousandths.
func (f Figures) GobEncode() ([]byte, error) {
	names := slices.Sorted(maps.Keys(f))
	encoded, err := json.Marshal(names)
	encoded = append(encoded, '\n')
	for _, name := range names {
		encoded = binary.AppendVarint(encoded, int64(math.Round(1000*f[name])))
	}
	return encoded, err
}

// GobDecode reads what GobEncode wrote.
func (f *Figures) GobDecode(encoded []byte) error {
	var names []string
	list, rest, _ := bytes.Cut(encoded, []byte{'\n'})
	if err := json.Unmarshal(list, &names); err != nil {
		return err
	}
	*f = Figures{}
	figures := bytes.NewReader(rest)
	for _, name := range names {
		thousandths, err := binary.ReadVarint(figures)
		if err != nil {
			return err
		}
		(*f)[name] = float64(thousandths) / 1000
	}
	return nil
}
