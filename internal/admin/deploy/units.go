package deploy

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

// Duration is a length of time, written as in "500ms" or "168h".
type Duration time.Duration

func (d Duration) String() string { return time.Duration(d).String() }

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) error {
	parsed, err := time.ParseDuration(string(text))
	if err != nil || parsed < time.Millisecond {
		return fmt.Errorf(`%q is not a duration such as "500ms", "2m" or "168h"`, text)
	}
	*d = Duration(parsed)
	return nil
}

// Bytes is an amount of memory, written as in "512MiB" or "3.5GiB".
type Bytes int64

// MarshalText implements encoding.TextMarshaler.
func (b Bytes) MarshalText() ([]byte, error) {
	return append(strconv.AppendFloat(nil, float64(b)/(1<<20), 'f', -1, 64), "MiB"...), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (b *Bytes) UnmarshalText(text []byte) error {
	for unit, size := range map[string]float64{"MiB": 1 << 20, "GiB": 1 << 30} {
		number, found := strings.CutSuffix(string(text), unit)
		if n, err := strconv.ParseFloat(strings.TrimSpace(number), 64); found && err == nil && n > 0 && n < 1<<30 {
			*b = Bytes(n * size)
			return nil
		}
	}
	return fmt.Errorf(`%q is not an amount of memory such as "512MiB" or "3.5GiB"`, text)
}
