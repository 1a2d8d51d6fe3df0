package retire_test

import (
	"encoding/base64"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"

	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/retire"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt/receipt"
)

func readRoster(text string) (keys []receipt.DeviceKey, err error) {
	for key, err := range retire.ReadRoster(iotest.HalfReader(strings.NewReader(text))) {
		if err != nil {
			return nil, err
		}
		keys = append(keys, key)
	}
	return keys, nil
}

func TestRostersAsPeopleSaveThem(t *testing.T) {
	keys := roster("phones", 2)
	plain := fmt.Sprintf("%v\n%v\n", keys[0], keys[1])
	wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(plain)
	for _, text := range []string{
		plain, wide, "\ufeff" + plain, strings.TrimSpace(plain), strings.ReplaceAll(plain, "\n", " \r\n\r\n\t"),
		fmt.Sprintf("# exported today\n%x # Ada's\n%X", keys[0][:], keys[1][:]),
		base64.RawURLEncoding.EncodeToString(keys[0][:]) + "\n" + base64.URLEncoding.EncodeToString(keys[1][:]),
	} {
		if got, err := readRoster(text); err != nil || !slices.Equal(got, keys) {
			t.Errorf("%q: %v, %v", text, got, err)
		}
	}
}

func TestNoLineBreakHidesAKeyInAComment(t *testing.T) {
	keys := roster("phones", 3)
	for _, lineBreak := range []string{"\n", "\r\n", "\r", "\r\r\n", "\v", "\f", "\u0085", "\u2028", "\u2029", "\n\ufeff"} {
		text := strings.Join([]string{"# exported", keys[0].String() + " # Ada's", "#" + roster("left", 1)[0].String(), keys[1].String(), keys[2].String() + "#"}, lineBreak)
		for _, encoder := range []encoding.Encoding{unicode.UTF8, unicode.UTF8BOM, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM), unicode.UTF16(unicode.BigEndian, unicode.UseBOM)} {
			saved, _ := encoder.NewEncoder().String(text)
			if got, err := readRoster(saved); err != nil || !slices.Equal(got, keys) {
				t.Errorf("%q in %v: %v, %v", lineBreak, encoder, got, err)
			}
		}
	}
}

func TestBadLineIsNamed(t *testing.T) {
	key := roster("phones", 1)[0].String()
	for line, want := range map[string]string{
		"device_key":                                      "line 3: expected one",
		key[4:]:                                           "line 3: expected one",
		key + "," + key:                                   "line 3: expected one",
		receipt.DeviceKey{}.String():                      "line 3: these 32 bytes are not",
		receipt.DeviceKey{2}.String():                     "line 3: these 32 bytes are not",
		strings.Repeat(key, 2000):                         "line 3: too long",
		key + " # Ada's" + key:                            "line 3: its comment holds another key",
		key + " # Ada's " + key + " # Bob's":              "line 3: its comment holds another key",
		"# exported\x1e" + key:                            "line 3: it has a control character",
		fmt.Sprintf("%x", roster("phones", 1)[0][:])[:43]: "line 3: expected one",
	} {
		if _, err := readRoster(key + "\r\n\r" + line + "\n" + key); err == nil || !strings.HasPrefix(err.Error(), want) {
			t.Errorf("%.50q: %v", line, err)
		}
	}
}

func FuzzRoster(f *testing.F) {
	key := roster("phones", 1)[0]
	f.Add(fmt.Sprintf("\ufeff%v\r\n# note\n%x", key, key[:]))
	f.Add(string(wire.Append(nil, &protocol.RosterPart{Keys: key[:]})))
	f.Fuzz(func(t *testing.T, text string) {
		keys, _ := readRoster(text)
		if slices.ContainsFunc(keys, func(k receipt.DeviceKey) bool { return !k.Usable() }) {
			t.Fatal("accepted a key that is not usable")
		}
		var part protocol.RosterPart
		if wire.Parse([]byte(text), &part) == nil && len(part.Keys)%receipt.KeyRow != 0 {
			t.Fatal("accepted part of a key")
		}
	})
}
