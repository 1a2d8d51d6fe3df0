package operator

import (
	"slices"
	"strings"
	"testing"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// pastOf makes a version of each letter, in the entry of its index: plain, stamped as Published, erased, a Mark of
// erasure, a Tombstone, or plain and Kept in the entry before. Each has the same value, and an opening of its index.
func pastOf(letters string) (versions []PastVersion) {
	for i, letter := range letters {
		v := PastVersion{Value: &chain.Value{Bytes: []byte("key")}, ValueProven: letter != 'e', opening: kt.Opening{byte(i)}}
		switch v.Entry = kt.Position(i); letter {
		case 'P':
			v.Origin = epoch.Published
		case 'e':
			v.Value = nil
		case 'M':
			v.Value = &chain.Value{Kind: chain.KindErased}
		case 'T':
			v.Value = &chain.Value{Kind: chain.KindTombstone}
		case 'K':
			v.Entry--
		}
		versions = append(versions, v)
	}
	return versions
}

func TestWhoWroteEachVersion(t *testing.T) {
	row := func(versions kt.Version, at kt.Size) circumstances {
		return circumstances{published: epoch.Publication{Next: 8, Versions: versions}, publishedAt: at}
	}
	stamping := func(c circumstances) circumstances { c.stamping = true; return c }
	after := func(letters string, when arrival) circumstances {
		return circumstances{before: &History{Versions: pastOf(letters)}, arrival: when}
	}
	for _, c := range []struct {
		name, versions string
		circumstances
		want string // ! marks a proven writer
	}{
		{"a forgery between rows", "PpP", stamping(row(3, 3)), "publish device publish"},
		{"a row of 0.6.1 during its roll", "PpP", row(3, 3), "publish device/publish publish"},
		{"a forgery that a row took up", "Pp", stamping(row(2, 9)), "publish device"},
		{"rows of 0.6.1", "ppp", row(2, 2), "device/publish publish device"},
		{"a first row of 0.6.1", "p", row(1, 1), "publish/import"},
		{"an import of 0.6.1", "pp", circumstances{published: epoch.Publication{Versions: 1}, publishedAt: 1}, "import device"},
		{"a row after the head", "p", row(2, 2), "device/publish"},
		{"an erasure that spared a value", "epMK", circumstances{}, "unknown device erasure! erasure"},
		{"a copy", "pp", after("pT", inMove), "move! device"},
		{"a copy with another opening", "p", after("ppT", inMove), "move"},
		{"a sign-up in the move", "p", after("T", inMove), "device"},
		{"a row in the move, whose log has retired", "P", circumstances{arrival: inMove}, "publish"},
		{"a copy from a retired log", "pT", circumstances{arrival: inMove}, "move/device tombstone!"},
		{"a recovery from a log that can be read", "p", after("p", inRecovery), "recovery"},
		{"a recovery", "pp", circumstances{arrival: inRecovery}, "recovery device"},
	} {
		versions := pastOf(c.versions)
		attribute(versions, c.circumstances)
		var got []string
		for _, v := range versions {
			got = append(got, strings.TrimSuffix(string(v.Writer+"/"+v.Or), "/")+map[bool]string{true: "!"}[v.WriterProven])
		}
		if !slices.Equal(got, strings.Fields(c.want)) {
			t.Errorf("%s: got %q, want %q", c.name, got, c.want)
		}
	}
}
