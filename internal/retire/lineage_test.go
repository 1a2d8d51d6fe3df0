package retire_test

import (
	"crypto/ed25519"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/retire"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/archive"
	"keyferry.example/keyferry/kt/chain"
	"keyferry.example/keyferry/kt/receipt"
)

// recordInto excepts a log's one cohort, and returns the folder of its receipt.
func (c *cluster) recordInto(t *testing.T, log string) string {
	dir := t.TempDir()
	_, err := c.Enrol(c.ctx, log, "drawer", retire.Keys(roster("drawer", 1)))
	c.must(errors.Join(err, c.Except(c.ctx, log, "drawer", "lost"), c.Freeze(c.ctx, log)))
	_, err = c.Record(c.ctx, log, dir)
	c.must(err)
	return dir
}

func TestALaterLogsReceiptVerifiesWithTheFirstLogAlone(t *testing.T) {
	for _, first := range []string{"still runs", "has only its archive"} {
		t.Run("the first log "+first, func(t *testing.T) {
			c, archived := newCluster(t, 9, "old", "new", "third"), t.TempDir()
			c.seal("old")
			if first != "still runs" {
				c.recordInto(t, "old")
				c.must(c.Retire(c.ctx, "old", archived))
				c.world.Layout.Log("old").Cells, c.Archive = nil, archive.FS(os.DirFS(archived))
			}
			c.seal("new")
			dir, shipped := c.recordInto(t, "new"), []*kt.Configuration{c.logs["old"].Config}
			_, err := receipt.Verify(os.DirFS(dir), shipped, nil)
			c.must(err)

			// The sealed log's own seal is no way to it.
			seal, err := os.ReadFile(filepath.Join(dir, receipt.ProofsFile))
			proofs, errParse := receipt.ParseProofs(seal)
			c.must(errors.Join(err, errParse))
			c.must(os.WriteFile(filepath.Join(dir, receipt.SealFile(shipped[0].Hash())), proofs.Seals[0], 0o600))
			if _, err := receipt.Verify(os.DirFS(dir), shipped, nil); !errors.Is(err, receipt.ErrUnknownLog) {
				t.Errorf("with another log's seal: %v", err)
			}
		})
	}
}

// A log's record of a notice has no hybrid signature, and so may have none at all.
func TestAReceiptAfterARecoveryVerifiesByThePublishedNotice(t *testing.T) {
	c := newCluster(t, 9, "old", "new", "third")
	c.seal("old")
	old, third := c.logs["old"], c.logs["third"]
	notice := &chain.Notice{
		Number: 2, Successor: operator.AsSuccessor(c.world.Layout.Log("third")),
		Ends: []chain.End{{Log: old.Config.Hash(), Size: old.Head().Size, Root: old.Head().Root}, {Log: c.logs["new"].Config.Hash()}},
	}
	notice.Successor.URLs = []string{"https://third.example"}
	unsigned, err := notice.Encode()
	holder, stranger := deviceKey("holder", 0), deviceKey("stranger", 0)
	c.must(errors.Join(err, notice.Sign(holder)))
	published, err := notice.Encode()
	c.must(err)
	put(third, protocol.RecordItem(chain.TopicFinal, old.Config.Hash(), chain.EncodeFinal(old.Head())))
	put(third, protocol.RecordItem(chain.TopicRecovery, third.Config.Hash(), unsigned))
	c.world.Layout.Log("new").Cells, c.Notices = nil, [][]byte{published}

	files := os.DirFS(c.recordInto(t, "old"))
	verify := func(key ed25519.PrivateKey) error {
		keys := chain.RecoveryKeys{Threshold: 1, Keys: []ed25519.PublicKey{key.Public().(ed25519.PublicKey)}}
		_, err := receipt.Trust{Configs: []*kt.Configuration{old.Config}, RecoveryKeys: keys}.Verify(files, nil)
		return err
	}
	if c.must(verify(holder)); !errors.Is(verify(stranger), receipt.ErrUnknownNotice) {
		t.Error("a notice counts that the app's keys have not signed")
	}
}
