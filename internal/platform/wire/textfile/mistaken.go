package textfile

import (
	"bytes"
	"fmt"
	"regexp"
)

var signatures = []struct{ start, kind string }{
	{"\x1f\x8b", "compressed with gzip: decompress it first, with zcat"},
	{"\x28\xb5\x2f\xfd", "compressed with zstd: decompress it first, with zstdcat"},
	{"\xfd7zXZ", "compressed with xz: decompress it first, with xzcat"},
	{"BZh", "compressed with bzip2: decompress it first, with bzcat"},
	{"PK\x03\x04", "a zip archive or a spreadsheet"},
	{"-----BEGIN ", "PEM, which holds a key or a certificate"},
	{"```", "Markdown: remove the lines of backticks"},
	{`{\rtf`, "rich text: save it as plain text"},
}

// table matches a first line of fields with separators between them, and nothing of JSON or TOML.
const table = `^[^\n#{\[=:,;\t]+[,;\t][^\n{\[]*(\n|$)`

// Explain returns the cause of a parser's error, if the text is another kind of file than the one
// wanted. Otherwise it returns the error, with a hint if there is one.
func Explain(text []byte, want string, err error) error {
	if kind := kindOf(bytes.TrimSpace(text)); kind != "" {
		return fmt.Errorf("expected %s, but this is %s", want, kind)
	}
	if bytes.ContainsAny(text, "\u00a0\u201c\u201d") {
		return fmt.Errorf("%w (the text has no-break spaces or curly quotes, as from a word processor)", err)
	}
	return err
}

func kindOf(text []byte) string {
	for _, s := range signatures {
		if bytes.HasPrefix(text, []byte(s.start)) {
			return s.kind
		}
	}
	switch {
	case bytes.IndexByte(text, 0) >= 0:
		return "binary data or UTF-16: save it as UTF-8 text"
	case regexp.MustCompile(table).Match(text): // compiled here, so that an app links no regexp
		return "CSV or a similar table"
	default:
		return ""
	}
}
