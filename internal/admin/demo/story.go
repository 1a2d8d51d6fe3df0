package demo

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/retire"
	"keyferry.example/keyferry/kt/receipt"
)

const prologue = `An encrypted messenger asks its server for your contacts' public keys. A server that lied could
read along. Key transparency makes a lie detectable: the server keeps every key in a log that only
grows, signs a summary of it (a "head") each second, and proves each answer against a head.

One day that log must be replaced. Keyferry moves the directory to a new log while it is in use,
and strands no phone, not even one that slept through the whole thing.
`

var story = []struct {
	title string
	play  func(*stage, context.Context) error
}{
	{"A directory in use", (*stage).open},
	{"Alice publishes a key, and Bob checks it", (*stage).publish},
	{"Alice's tablet goes into a drawer", (*stage).drawer},
	{"The directory moves", (*stage).migrate},
	{"The old log is sealed", (*stage).seal},
	{"Retirement is refused", (*stage).refuse},
	{"The tablet comes back", (*stage).wake},
	{"The old log retires", (*stage).retire},
	{"Meanwhile", (*stage).curtain},
}

var aliceLabel = []byte("alice")

const firstKey, secondKey = "alice-key-1", "alice-key-2"

func (s *stage) open(ctx context.Context) error {
	if err := s.build(ctx); err != nil {
		return err
	}
	s.say("Two logs are running on this machine, as %d processes: the old one, and an empty new one with other keys and other cryptography.", len(s.cluster.Layout().Nodes()))
	s.say("The old log signs with P-256, which a quantum computer could forge. The new one signs with both Ed25519 and the post-quantum ML-DSA-44: its suite is %v.",
		s.cluster.Layout().Successor(oldLog).Suite())
	s.say("The new one also has an auditor: an outsider who sees no name and no key, but checks that the log only grows, and signs its heads too.")
	if err := populate(ctx, s.mover); err != nil {
		return err
	}
	s.traffic = startTraffic(ctx, s.fresh)
	s.say("The old log now has %d accounts. Their phones will look keys up and change them for as long as the demo runs.", accounts)
	return nil
}

func (s *stage) publish(ctx context.Context) error {
	saved, err := save(ctx, s.alice.Client, aliceLabel, []byte(firstKey))
	if err != nil {
		return err
	}
	s.say("Alice saves %q. Her phone counts it as saved only on proof that head %d includes it.", firstKey, saved.Size)
	found, err := s.bobFinds(ctx, firstKey, 0)
	if err != nil {
		return err
	}
	s.say("Bob looks Alice up, gets %q, and verifies it against head %d.", found.Value, found.Size)
	if nobody, err := lookup(ctx, s.bob.Client, []byte("zoe")); err != nil || nobody.Found {
		return errors.Join(err, errors.New("zoe's absence was not proven"))
	}
	s.say("He looks Zoe up. She has no account, and the log has to prove that too.")
	return nil
}

// lookup outlasts refusals, as a person would on a busy machine.
func lookup(ctx context.Context, phone *client.Client, label []byte) (client.Answer, error) {
	for {
		if found, err := phone.Lookup(ctx, label); !mayRetry(err) || ctx.Err() != nil {
			return found, err
		}
	}
}

// bobFinds looks Alice up. His replica may be a moment behind hers, so he tries for a while.
func (s *stage) bobFinds(ctx context.Context, key string, log int) (client.Answer, error) {
	for start := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		found, err := lookup(ctx, s.bob.Client, aliceLabel)
		if err != nil || string(found.Value) == key && found.Log.Index == log {
			return found, err
		}
		if time.Since(start) > 10*time.Second {
			return found, fmt.Errorf("alice's key is %q in %v", found.Value, found.Log)
		}
	}
}

func (s *stage) drawer(ctx context.Context) error {
	held, err := s.tablet.Own(ctx, aliceLabel)
	if err != nil {
		return err
	}
	if _, err := s.tablet.Monitor(ctx); err != nil {
		return err
	}
	s.say("The tablet watches Alice's account too, so that nobody can slip in a key unnoticed. It has checked up to head %d, and has never heard of a new log. Now it is switched off.", held.Size)
	if _, err := save(ctx, s.alice.Client, aliceLabel, []byte(secondKey)); err != nil {
		return err
	}
	s.say("While it sleeps, Alice changes her key to %q.", secondKey)
	return nil
}

func (s *stage) migrate(ctx context.Context) error {
	s.say(`Each account is copied to the new log, and then gets a "tombstone" in the old one that points there.`)
	if err := s.mover.Start(ctx, oldLog, operator.Pace{Rate: accounts / 8}); err != nil {
		return err
	}
	var quarter uint64
	var crash error
	done, err := s.mover.Await(ctx, oldLog, func(p operator.Progress) {
		if now := 4 * p.Moved / p.Total; now > quarter && now < 4 {
			s.say("... %d of %d accounts moved.", p.Moved, p.Total)
			if quarter == 0 {
				crash = s.killLeader(ctx)
			}
			quarter = now
		}
	})
	if err = errors.Join(err, crash); err != nil {
		return err
	}
	found, err := s.bobFinds(ctx, secondKey, 1)
	if err != nil {
		return err
	}
	s.say("All %d have moved. Bob looks Alice up, follows her tombstone, and verifies %q in the new log, under both its signature and the auditor's.", done.Moved, found.Value)
	return nil
}

func (s *stage) killLeader(ctx context.Context) error {
	leader, err := s.cluster.Leader(ctx, oldLog)
	if err != nil {
		return err
	}
	s.say("... We kill %s, the server that leads the old log. The other two elect a new leader.", leader)
	return s.cluster.Kill(leader)
}

func (s *stage) seal(ctx context.Context) error {
	final, err := s.mover.Seal(ctx, oldLog)
	if err != nil {
		return err
	}
	s.say("Head %d is its last, and the new log records that.", final.Size)
	if err := s.enrol(ctx); err != nil {
		return err
	}
	for _, d := range []device{s.alice, s.bob} {
		if _, err := d.close(ctx); err != nil {
			return err
		}
	}
	s.say(`Alice's and Bob's phones "close" it: they check its history to the end for anything done behind their backs, and each signs a statement that it has.`)
	return nil
}

func (s *stage) enrol(ctx context.Context) error {
	_, errPhones := s.retirer.Enrol(ctx, oldLog, "phones", retire.Keys([]receipt.DeviceKey{s.alice.public(), s.bob.public()}))
	_, errTablets := s.retirer.Enrol(ctx, oldLog, "tablets", retire.Keys([]receipt.DeviceKey{s.tablet.public()}))
	if err := errors.Join(errPhones, errTablets); err != nil {
		return err
	}
	s.say(`The operator lists the devices that it will wait for, in two groups or "cohorts": phones and tablets.`)
	return s.retirer.Freeze(ctx, oldLog)
}

// close catches the device up, and sends its statement.
func (d device) close(ctx context.Context) (client.Report, error) {
	report, err := d.Monitor(ctx)
	if err != nil {
		return report, err
	}
	if !report.Closed(0) {
		return report, errors.New("a device did not close the old log")
	}
	_, err = d.Attest(ctx, d.key)
	return report, err
}

func (s *stage) refuse(ctx context.Context) error {
	err := s.retirer.Retire(ctx, oldLog, s.path("archive"))
	if !api.Is(err, api.Unfinished) {
		return errors.Join(err, errors.New("retiring was not refused for the tablet's sake"))
	}
	s.say("The operator would like to switch the old log off. Keyferry answers:")
	for line := range strings.Lines(api.AsError(err).Message) {
		s.say("> %s", line)
	}
	return nil
}

func (s *stage) wake(ctx context.Context) error {
	report, err := s.tablet.close(ctx)
	if err != nil {
		return err
	}
	n := len(report.Changes)
	if n == 0 || string(report.Changes[n-1].Value) != secondKey || len(report.Owned) != 1 || report.Owned[0].Log.Index != 1 {
		return fmt.Errorf("the tablet missed what happened: %+v", report)
	}
	s.say("In one call it proves that its old head leads to the final head %d, and learns of the new log.", report.Logs[0].Size)
	s.say("It finds the change that it missed, %q, and shows it to Alice: had the server forged a key, this is where she would see it.", report.Changes[n-1].Value)
	s.say("It checks that the copy in the new log is the same key, and signs its statement.")
	return nil
}

func (s *stage) retire(ctx context.Context) error {
	if _, err := s.retirer.Record(ctx, oldLog, s.path("receipt")); err != nil {
		return err
	}
	if _, err := receipt.Verify(os.DirFS(s.path("receipt")), s.cluster.Layout().Configs(), nil); err != nil {
		return err
	}
	s.say("A receipt, saying that every cohort has finished, goes into the new log. We verify it offline, as anyone can.")
	if err := s.retirer.Retire(ctx, oldLog, s.path("archive")); err != nil {
		return err
	}
	var old []string
	for _, n := range s.cluster.Layout().NodesAndInstances() {
		if n.Log == oldLog {
			old = append(old, n.Name)
		}
	}
	if err := s.cluster.Stop(ctx, old...); err != nil {
		return err
	}
	s.say("This time retiring is allowed. The old log's servers stop, and leave an archive of static files.")
	s.bob.Client = s.fresh.Clone()
	found, err := s.bobFinds(ctx, secondKey, 1)
	if err == nil {
		s.say("Bob reinstalls an app that knows only the old log. The archive leads it to the new one, and to %q.", found.Value)
	}
	return err
}

func (s *stage) curtain(ctx context.Context) error {
	if err := errors.Join(s.traffic.stop(), s.traffic.audit(ctx, s.bob.Client)); err != nil {
		return err
	}
	t := s.traffic.summary()
	s.say("The other phones made %d lookups and %d updates, and verified every answer. %d requests were told to try again later. No answer was wrong, and no saved key was lost.",
		t.Lookups, t.Updates, t.Refused)
	return nil
}
