package deploy

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"

	"keyferry.example/keyferry/internal/platform/durable"
	"keyferry.example/keyferry/internal/platform/wire/textfile"
)

// ReadSpec reads a cluster file. Its errors, and those of Prepare, name the line at fault.
func ReadSpec(path string) (*Spec, error) {
	text, err := readText(path)
	if err != nil {
		return nil, err
	}
	return parseSpec(path, text)
}

// WriteSpec writes a cluster file.
func WriteSpec(path string, spec *Spec) error {
	text, err := toml.Marshal(spec)
	if err != nil {
		return err
	}
	return durable.Save(path, text)
}

// ReplaceInSpec replaces whole quoted strings in a cluster file, and keeps the rest of its text.
func ReplaceInSpec(path string, replacements map[string]string) error {
	if len(replacements) == 0 {
		return nil
	}
	text, err := readText(path)
	if err != nil {
		return err
	}
	var pairs []string
	for from, to := range replacements {
		pairs = append(pairs, `"`+from+`"`, `"`+to+`"`, `'`+from+`'`, `'`+to+`'`)
	}
	return durable.Save(path, []byte(strings.NewReplacer(pairs...).Replace(string(text))))
}

// readText reads a file that a person saved, which may start with a byte order mark.
func readText(path string) ([]byte, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return io.ReadAll(textfile.Decode(bytes.NewReader(content)))
}

func parseSpec(path string, text []byte) (*Spec, error) {
	spec := &Spec{source: &source{path, text}}
	err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(spec)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		line, _ := unknown.Errors[0].Position()
		key := unknown.Errors[0].Key()
		return nil, fmt.Errorf("%s:%d: there is no setting called %q here", path, line, key[len(key)-1])
	}
	if malformed, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := malformed.Position()
		cause := errors.New(strings.TrimPrefix(malformed.Error(), "toml: "))
		return nil, fmt.Errorf("%s:%d: %w", path, line, textfile.Explain(text, "a cluster file in TOML", cause))
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	index := indexLines(text)
	if err := cmp.Or(index.repeated, index.misread); err != nil {
		return nil, fmt.Errorf("%s:%w", path, err)
	}
	if keys := &spec.Tokens.Keys; *keys != "" && !spec.Tokens.keysAreRemote() && !filepath.IsAbs(*keys) {
		*keys = filepath.Join(filepath.Dir(path), *keys)
	}
	return spec, nil
}

// RefuseRepeats fails if a well-formed TOML document gives a key twice. TOML takes "period" and
// "Period" for two keys, but the decoder puts both in one field. The error starts with a line's number.
func RefuseRepeats(text []byte) error { return indexLines(text).repeated }

// source is the text of a cluster file.
type source struct {
	path string
	text []byte
}

// locator returns a function that gives a place as path:line. For a setting that is missing,
// that is the line of the table which lacks it.
func (s *source) locator() func(place) string {
	if s == nil {
		return func(at place) string { return string(at) }
	}
	lines := indexLines(s.text).lines
	return func(at place) string {
		for ; at != ""; at = at[:max(strings.LastIndex(string(at), "."), 0)] {
			if line, ok := lines[at]; ok {
				return fmt.Sprintf("%s:%d", s.path, line)
			}
		}
		return s.path
	}
}

// lineIndex finds the line of every place in a well-formed TOML document.
type lineIndex struct {
	parser  unstable.Parser
	lines   map[place]int
	tables  map[place]int // the length so far of each array of tables
	misread error         // see integer

	spellings map[place]string // of each key, when first met
	repeated  error            // see RefuseRepeats

	offset, breaks int // see lineOf
}

func indexLines(text []byte) *lineIndex {
	x := &lineIndex{lines: map[place]int{}, tables: map[place]int{}, spellings: map[place]string{}}
	var table place
	for x.parser.Reset(text); x.parser.NextExpression(); {
		if n := x.parser.Expression(); n.Kind == unstable.KeyValue {
			x.value(table, n)
		} else {
			table = x.key("", n)
		}
	}
	return x
}

// key follows the key of a setting or a table's header, and returns where it leads.
func (x *lineIndex) key(at place, n *unstable.Node) place {
	for parts := n.Key(); parts.Next(); {
		part := parts.Node()
		at = at.in(textfile.Fold(string(part.Data)))
		x.note(at, part)
		x.spell(at, part)
		if n.Kind == unstable.ArrayTable && parts.IsLast() {
			x.tables[at]++
		}
		if count := x.tables[at]; count > 0 {
			at = at.in(count - 1)
			x.note(at, part)
		}
	}
	return at
}

func (x *lineIndex) spell(at place, key *unstable.Node) {
	first, seen := x.spellings[at]
	if !seen {
		x.spellings[at] = string(key.Data)
	} else if first != string(key.Data) && x.repeated == nil {
		x.repeated = fmt.Errorf("%d: %q is the same setting as %q on line %d: give it once, in one spelling", x.lineOf(int(key.Raw.Offset)), key.Data, first, x.lines[at])
	}
}

func (x *lineIndex) value(at place, n *unstable.Node) {
	switch n.Kind {
	case unstable.KeyValue:
		x.value(x.key(at, n), n.Value())
	case unstable.Integer:
		x.misread = cmp.Or(x.misread, x.integer(at, string(n.Data)))
	case unstable.InlineTable:
		x.note(at, n)
		for fields := n.Children(); fields.Next(); {
			x.value(at, fields.Node())
		}
	case unstable.Array:
		for i, items := 0, n.Children(); items.Next(); i++ {
			x.value(at.in(i), items.Node())
		}
	}
}

// integer refuses one that the decoder would take for nanoseconds or bytes, or for a setting left out.
func (x *lineIndex) integer(at place, digits string) error {
	switch key := at[strings.LastIndex(string(at), ".")+1:]; {
	case key != "partition_bits" && key != "cores" && key != "rate":
		return fmt.Errorf(`%d: a number alone is ambiguous here: write it in quotes with its unit, as in "2m" or "4GiB"`, x.lines[at])
	case digits == "0":
		return fmt.Errorf("%d: %s must be at least 1: leave it out for the default", x.lines[at], key)
	}
	return nil
}

func (x *lineIndex) note(at place, n *unstable.Node) {
	if _, seen := x.lines[at]; !seen {
		x.lines[at] = x.lineOf(int(n.Raw.Offset))
	}
}

// lineOf counts on from the last offset that it was given, since places are met in order.
func (x *lineIndex) lineOf(offset int) int {
	if offset > x.offset {
		x.breaks, x.offset = x.breaks+bytes.Count(x.parser.Data()[x.offset:offset], []byte("\n")), offset
	}
	return x.breaks + 1
}

func (t TokenSpec) keysAreRemote() bool { return strings.Contains(t.Keys, "://") }
