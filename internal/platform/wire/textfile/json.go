// Package textfile has the checks that every file a person writes or exports must pass.
package textfile

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strings"
)

// Fold returns a name in the form in which decoders match it to a field, whatever its case.
func Fold(name string) string { return strings.ToLower(strings.ToUpper(name)) }

// UnmarshalJSON is json.Unmarshal, but refuses an object that has a name twice, in any case.
// The decoder would silently keep the last.
func UnmarshalJSON(text []byte, v any) error {
	if err := json.Unmarshal(text, v); err != nil {
		return err
	}
	return refuseRepeats(text)
}

// refuseRepeats relies on text being valid JSON, in which each colon outside a string follows a name.
func refuseRepeats(text []byte) error {
	var (
		objects []map[string]bool // the names so far of those that are open
		quoted  []byte            // the last string
	)
	for i := 0; i < len(text); i++ {
		switch text[i] {
		case '{':
			objects = append(objects, map[string]bool{})
		case '}':
			objects = objects[:len(objects)-1]
		case '"':
			quoted = leadingString(text[i:])
			i += len(quoted) - 1
		case ':':
			name, names := Fold(unquote(quoted)), objects[len(objects)-1]
			if names[name] {
				return fmt.Errorf("%.40q is given twice in one object: keep only one", name)
			}
			names[name] = true
		}
	}
	return nil
}

func leadingString(text []byte) []byte {
	end := 1
	for ; text[end] != '"'; end++ {
		if text[end] == '\\' {
			end++
		}
	}
	return text[:end+1]
}

func unquote(quoted []byte) (text string) {
	if bytes.IndexByte(quoted, '\\') < 0 {
		return string(quoted[1 : len(quoted)-1])
	}
	_ = json.Unmarshal(quoted, &text) // it is valid
	return text
}
