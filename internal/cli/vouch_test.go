package cli_test

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/retry"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/archive"
	"keyferry.example/keyferry/kt/chain"
)

var oldKeepers = []string{"old-seq-1", "old-a-1", "old-a-2", "old-witness-1"}

// startCold starts every node with no word given, and returns the size that a log's leader asks a word for.
func (d *recoveryDrill) startCold(log string) string {
	d.each("", func(c *local.Cluster, node string) error {
		c.Program, c.Detach = "keyferry", true
		return c.Start(d.Context(), node)
	})
	for asks, began := regexp.MustCompile(`vouch \w+ (\d+)`), time.Now(); time.Since(began) < time.Minute; time.Sleep(100 * time.Millisecond) {
		f, err := deploy.Open(d.dir)
		d.must(err)
		state, err := protocol.SequencerStatus.Call(d.Context(), f.Net(), log+"-seq-1", &rpc.None{}, time.Second)
		if f.Close(); err == nil && asks.MatchString(state.Waiting) {
			return asks.FindStringSubmatch(state.Waiting)[1]
		}
	}
	d.Fatal("the log asked for no word")
	return ""
}

func TestNoWordStartsALogWhoseLaterHeadTheFolderKnows(t *testing.T) {
	for evidence, command := range map[string][]string{"this folder has seen": {"status"}, "erasure": {"erase", "account-1"}} {
		t.Run(command[0], func(t *testing.T) {
			d := startRecoveryDrill(t)
			d.backUp()
			for _, value := range []string{"one", "two"} {
				d.run(0, "update", "--device=phone", "alice", value)
			}
			d.run(0, command...)
			d.restore(oldKeepers...)
			d.says(1, evidence, "up", "--vouch")
			d.says(1, evidence, "vouch", "old", d.startCold("old"))
			d.destroy("old-seq-1")
			d.says(1, evidence, "reseed", "old-seq-1")
		})
	}
}

func TestNoWordStartsALogWhoseSealIsRecorded(t *testing.T) {
	d := startRecoveryDrill(t)
	d.backUp()
	d.run(0, "migrate", "start", "--percent=100")
	d.run(0, "migrate", "wait")
	d.run(0, "migrate", "seal")
	d.restore(oldKeepers...)
	d.must(os.RemoveAll(d.path("seen"))) // as in a colleague's folder
	size := d.startCold("old")
	next := d.startCold("new")
	d.says(1, `start "new" first`, "vouch", "old", size)
	d.run(0, "vouch", "new", next)
	d.each("new-a-", func(c *local.Cluster, node string) error { return awaitServing(d.Context(), c, node) })
	d.says(1, "records its seal", "vouch", "old", size)
	d.says(3, "records its seal", "status")
	d.says(1, "records its seal", "up", "--vouch")
}

func awaitServing(ctx context.Context, c *local.Cluster, replica string) error {
	return retry.Run(ctx, host.OS{}, retry.Policy{Pause: 100 * time.Millisecond, Patience: time.Minute, If: func(error) bool { return true }}, func(int) error {
		state, err := protocol.ReplicaStatus.Call(ctx, c.Net(), replica, &rpc.None{}, time.Second)
		if err == nil && state.Phase != protocol.Serving {
			err = fmt.Errorf("%s is %s", replica, state.Phase)
		}
		return err
	})
}

// publishAt gives the cluster an archive URL, at which a folder is served.
func (d *recoveryDrill) publishAt(folder string) {
	web := httptest.NewServer(http.FileServer(http.Dir(folder)))
	d.Cleanup(web.Close)
	d.must(os.WriteFile(d.path("local.toml"), fmt.Appendf(nil, "archive = %q\n%s", web.URL, d.read("local.toml")), 0o600))
	d.run(0, "up")
}

func TestNoWordStartsALogThatThePublishedNoticeEnds(t *testing.T) {
	d, colleague := startRecoveryDrill(t), &recoveryDrill{T: t, dir: t.TempDir()}
	d.publishAt(d.path(deploy.ArchiveDir))
	d.must(os.CopyFS(colleague.path("config"), os.DirFS(d.path("config"))))
	d.kill("old-")
	d.run(0, "recover")
	d.run(0, "down")
	colleague.says(1, "ended for good", "vouch", "old", "1")
}

func TestAFolderThatCanSaveNoNoteStillVouches(t *testing.T) {
	d := startRecoveryDrill(t)
	d.run(0, "down")
	d.must(os.MkdirAll(d.path("erasures"), 0o700))
	d.must(os.WriteFile(d.path("erasures/.notes"), nil, 0o600))
	d.run(0, "vouch", "old", d.startCold("old"))
}

func TestNoWordIsTakenWhileTheFoldersHeadsCannotBeRead(t *testing.T) {
	d := startRecoveryDrill(t)
	d.run(0, "down")
	d.must(os.RemoveAll(d.path("seen")))
	d.must(os.Symlink(d.path("unmounted"), d.path("seen")))
	size := d.startCold("old")
	d.says(1, "cannot be read", "vouch", "old", size)
	d.must(os.Remove(d.path("seen")))
	d.run(0, "vouch", "old", size)
}

// No sequencer runs, so the server that has the later head cannot halt the log.
func TestNoLogGoesOnBehindAServerThatDoesNotVote(t *testing.T) {
	for _, flag := range []string{"--followers=1", "--lookup-servers=1"} {
		t.Run(flag, func(t *testing.T) {
			d := startRecoveryDrill(t, flag)
			d.backUp()
			for _, value := range []string{"one", "two", "three", "four"} {
				d.run(0, "update", "--device=phone", "alice", value)
			}
			d.awaitOldServers()
			d.restore(oldKeepers...)
			d.must(os.RemoveAll(d.path("seen"))) // as in a colleague's folder
			d.destroy("old-seq-1")
			d.each("", func(c *local.Cluster, node string) error {
				if c.Program, c.Detach = "keyferry", true; node == "old-seq-1" || c.Node(node).Server != "" {
					return nil
				}
				return c.Start(d.Context(), node)
			})
			d.awaitOldServers()
			d.says(1, "holds head", "reseed", "old-seq-1")
		})
	}
}

// awaitOldServers returns once each server of the old log shows a head, and one as late as its first replica's.
func (d *recoveryDrill) awaitOldServers() {
	d.each("old-seq-1", func(c *local.Cluster, _ string) error {
		var least kt.Size
		for _, n := range append(c.Layout().Log("old").Replicas(), c.Layout().Log("old").Lookups...) {
			d.eventually("has it: true", func() string {
				state, err := protocol.ReplicaStatus.Call(d.Context(), c.Net(), n.Name, &rpc.None{}, time.Second)
				if err != nil {
					return err.Error()
				}
				least = cmp.Or(least, state.Head.Size)
				return fmt.Sprint(n.Name, " has it: ", state.Head.Size >= max(least, 1))
			})
		}
		return nil
	})
}

func TestNoWordStartsALogThatHasForgottenPartOfItsMove(t *testing.T) {
	for name, begun := range map[string]bool{"before the move": false, "after a trial": true} {
		t.Run(name, func(t *testing.T) {
			d := startRecoveryDrill(t)
			moveTo := func(percent string) {
				d.run(0, "migrate", "start", "--percent="+percent)
				d.run(0, "migrate", "wait")
			}
			if begun {
				moveTo("5")
			}
			d.backUp() // with an honest word
			moveTo("100")
			d.restore(oldKeepers...)
			d.must(os.RemoveAll(d.path("seen"))) // as in a colleague's folder
			size := d.startCold("old")
			next := d.startCold("new")
			if begun {
				d.says(1, `start "new" first`, "vouch", "old", size)
			}
			d.run(0, "vouch", "new", next)
			d.each("new-a-", func(c *local.Cluster, node string) error { return awaitServing(d.Context(), c, node) })
			d.says(1, "so it has gone back", "vouch", "old", size)
		})
	}
}

func TestAnUnsignedNoticeEndsNoLog(t *testing.T) {
	d, web := startRecoveryDrill(t), t.TempDir()
	d.publishAt(web)
	var notice chain.Notice
	d.each("old-seq-1", func(c *local.Cluster, _ string) error {
		from, to := c.Layout().Log("old"), c.Layout().Log("new")
		notice = chain.Notice{Number: 1, Ends: []chain.End{{Log: from.ID()}}, Successor: chain.Successor{Configuration: to.Configuration, URLs: to.PhoneURLs()}, FilledBy: 1}
		return nil
	})
	publish := func() { d.must(deploy.WriteNotice(filepath.Join(web, archive.NoticeName), &notice)) }
	d.run(0, "down")
	size := d.startCold("old")
	d.must(notice.Sign(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))) // the folder may have missed this key
	publish()
	d.says(1, "remove that file", "vouch", "old", size)
	notice.Signatures = nil
	publish()
	d.run(0, "vouch", "old", size)
}

// Nothing within reach has outlived the restore, so the word is taken. See "Assumptions" in docs/security.md.
func TestAFalseWordIsExposedByThePhoneThatHoldsALostHead(t *testing.T) {
	d := startRecoveryDrill(t)
	d.backUp()
	d.run(0, "update", "--device=phone", "alice", "key")
	d.restore(oldKeepers...)
	d.must(os.RemoveAll(d.path("seen"))) // as in a colleague's folder
	size := d.startCold("old")
	d.run(3, "lookup", "--device=stranger", "account-1")
	d.run(0, "vouch", "old", size)
	d.run(0, "up")
	if said, err := exec.CommandContext(d.Context(), "keyferry", "lookup", "--dir", d.dir, "--device=phone", "alice").CombinedOutput(); err == nil {
		t.Errorf("the phone accepted an answer from the fork: %s", said)
	}
	d.eventually("HALTED", d.status)
}
