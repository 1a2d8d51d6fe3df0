package client_test

// A label that a recovery may have taken back stays flagged, whatever is written to it, until the user has checked it.

import (
	"errors"
	"os"
	"testing"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/testing/knownbug"
)

// refusedLookup requires that Lookup withholds a value of Alice's, and returns the answer that is in its error.
func (p *phone) refusedLookup(value string) client.Answer {
	p.t.Helper()
	answer, err := p.Client.Lookup(ctx, []byte("alice"))
	reverted, ok := errors.AsType[*client.RevertedError](err)
	if !ok || string(reverted.Answer.Value) != value {
		p.t.Fatalf("got %q and %v, want %q inside a RevertedError", answer.Value, err, value)
	}
	return reverted.Answer
}

func (p *phone) trustedLookup(value string) {
	p.t.Helper()
	answer, err := p.Client.Lookup(ctx, []byte("alice"))
	if err != nil || string(answer.Value) != value {
		p.t.Fatalf("got %q and %v, want %q", answer.Value, err, value)
	}
}

// distrusting returns a phone that has suffered a loss, and has acknowledged the report of it.
func (d *directory) distrusting(lose func(*phone) *directory) *phone {
	p := d.phone(withRecoveryKey)
	p.recoverTo(lose(p))
	p.heed()
	p.restart()
	return p
}

func loseAContactsSignUp(p *phone) *directory {
	kept := p.d.fork()
	p.d.set("alice", "a good key")
	p.expect("alice", "a good key", 0)
	return kept
}

func TestARevivedKeyIsFlaggedThoughItIsSavedAgainBeforeTheContactWakes(t *testing.T) {
	run(t, func(_ *testing.T, d *directory) {
		p := d.phone(withRecoveryKey)
		p.recoverTo(loseAContactsRevocation(p))
		p.d.set("alice", "a stolen key")
		p.heed()
		p.refusedLookup("a stolen key")
	})
}

func TestAReportsAcknowledgementFreesNoValueOfARevivedLabel(t *testing.T) {
	for loss, lose := range map[string]func(*phone) *directory{"a revocation": loseAContactsRevocation, "a sign-up": loseAContactsSignUp} {
		for sequel, then := range map[string]func(*phone){
			"at once":      func(*phone) {},
			"after a move": func(p *phone) { p.d.migrate(); p.heed() },
			"after a second recovery": func(p *phone) {
				p.recoverTo(p.d)
				p.heed()
			},
		} {
			t.Run(loss+", "+sequel, func(t *testing.T) {
				run(t, func(t *testing.T, d *directory) {
					p := d.distrusting(lose)
					then(p)
					p.refusedLookup(map[string]string{"a revocation": "a stolen key"}[loss])
					p.d.set("alice", "an edit")
					p.restart()
					check(t, p.Acknowledge(ctx, p.refusedLookup("an edit")))
					p.restart()
					p.trustedLookup("an edit")
					p.d.set("alice", "a later key")
					p.trustedLookup("a later key")
				})
			})
		}
	}
}

func TestTheLastVerifiedValuesReturnEndsTheDistrust(t *testing.T) {
	run(t, func(_ *testing.T, d *directory) {
		p := d.distrusting(loseAContactsRevocation)
		p.d.set("alice", "a good key")
		p.trustedLookup("a good key")
		p.restart()
		p.d.set("alice", "a later key")
		p.trustedLookup("a later key")
	})
}

func TestOnlyTheAnswerOfARevertedErrorSaysThatTheUserHasChecked(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone(withRecoveryKey)
		p.recoverTo(loseARevocation(p))
		owned := p.own("alice")
		first, err := p.LookupVersion(ctx, 0, []byte("alice"), 0)
		check(t, err)
		p.heed()
		check(t, errors.Join(p.Acknowledge(ctx, owned), p.Acknowledge(ctx, first)))
		check(t, p.Acknowledge(ctx, p.refusedLookup("a stolen key")))
		p.trustedLookup("a stolen key")
	})
}

func TestACheckFromBeforeARecoveryEndsNoDistrust(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.distrusting(loseAContactsRevocation)
		kept := p.d.fork()
		p.d.set("alice", "a repair")
		repair := p.refusedLookup("a repair")
		p.recoverTo(kept)
		p.heed()
		check(t, p.Acknowledge(ctx, repair))
		p.refusedLookup("a stolen key")
	})
}

func TestNoValueStaysSoundThroughASecondRecovery(t *testing.T) {
	run(t, func(_ *testing.T, d *directory) {
		p := d.distrusting(loseAContactsRevocation)
		p.d.set("alice", "a good key")
		kept := p.d.fork()
		p.d.set("alice", "its revocation")
		p.refusedLookup("its revocation")
		p.recoverTo(kept)
		p.d.set("alice", "an edit")
		p.heed()
		p.d.set("alice", "a good key")
		p.refusedLookup("a good key")
	})
}

func TestAnOwnersCheckOutlastsItsFirstReadingOfTheCopy(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone(withRecoveryKey)
		p.recoverTo(loseARevocation(p))
		p.d.set("alice", "a repair")
		check(t, p.Acknowledge(ctx, p.refusedLookup("a repair")))
		p.heed()
		p.trustedLookup("a repair")
	})
}

func TestAnOwnerIsGivenTheFlagUntilItChoosesAValue(t *testing.T) {
	for name, choose := range map[string]func(*phone, client.Answer){
		"it saves one": func(p *phone, base client.Answer) { check(p.t, second(p.Replace(ctx, base, []byte("a repair")))) },
		"it expects one": func(p *phone, _ client.Answer) {
			p.await("a repair")
			p.d.set("alice", "a repair")
			p.monitor()
		},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				p := d.distrusting(loseARevocation)
				p.d.set("alice", "an edit")
				base := p.own("alice")
				if report := p.monitor("an edit"); !base.Reverted || !report.Owned[0].Reverted {
					t.Fatal("an edit of a revived key has no flag")
				}
				choose(p, base)
				p.restart()
				p.d.set("alice", "an edit of the repair")
				if p.own("alice").Reverted {
					t.Error("the label is still flagged")
				}
			})
		})
	}
}

func TestARepairThatIsExpectedBeforeTheReportIsAcknowledgedHasNoFlag(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone(withRecoveryKey)
		p.recoverTo(loseARevocation(p))
		check(t, second(p.Monitor(ctx)))
		p.await("a repair")
		p.d.set("alice", "a repair")
		p.expectReverted("a repair", 0, false)
	})
}

func TestExpectingARevivedKeyUnwarnedHidesNoLoss(t *testing.T) {
	run(t, func(_ *testing.T, d *directory) {
		p := d.phone(withRecoveryKey)
		p.recoverTo(loseARevocation(p))
		p.expect("bob", "", 0)
		p.await("a stolen key")
		p.expectReverted("a stolen key", 0, true)
	})
}

func TestAnEarlierWarningLetsNoExpectHideASecondLoss(t *testing.T) {
	run(t, func(_ *testing.T, d *directory) {
		p := d.distrusting(loseARevocation)
		kept := p.d.fork()
		p.d.set("alice", "another device's revocation")
		p.heed()
		p.recoverTo(kept)
		p.expect("bob", "", 0)
		p.await("a stolen key")
		p.expectReverted("a stolen key", 0, true)
	})
}

func TestAValueIsNoLongerSoundOnceItsExpectationIsWithdrawn(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.distrusting(loseARevocation)
		p.await("a stolen key")
		check(t, p.Unexpect(ctx, []byte("alice"), []byte("a stolen key")))
		p.restart()
		p.refusedLookup("a stolen key")
	})
}

func TestUnexpectBringsTheFlagBackThoughTheLabelWasReadMeanwhile(t *testing.T) {
	for _, value := range []string{"a stolen key", "an edit"} {
		for call, read := range map[string]func(*phone){ // the label may be flagged or not while the value is expected
			"Lookup":  func(p *phone) { _, _ = p.Client.Lookup(ctx, []byte("alice")) },
			"Own":     func(p *phone) { p.own("alice") },
			"Monitor": (*phone).heed,
		} {
			t.Run(value+", "+call, func(t *testing.T) {
				run(t, func(t *testing.T, d *directory) {
					p := d.distrusting(loseARevocation)
					if value == "an edit" {
						p.d.set("alice", value)
						p.heed()
					}
					p.await(value)
					p.d.sleep(1)
					read(p)
					p.restart()
					check(t, p.Unexpect(ctx, []byte("alice"), []byte(value)))
					p.restart()
					p.refusedLookup(value)
					p.d.set("alice", "a later edit")
					p.refusedLookup("a later edit")
				})
			})
		}
	}
}

// healedByExpect has a distrust lifted by an expected value, then lets the label change, and then expects the first value again in vain.
func healedByExpect(d *directory, change func(*phone)) *phone {
	p := d.distrusting(loseARevocation)
	p.await("phone")
	p.d.set("alice", "phone")
	p.trustedLookup("phone")
	p.heed()
	change(p)
	p.heed()
	check(p.t, p.Expect(ctx, []byte("alice"), []byte("phone"), p.d.now().Add(99*day)))
	check(p.t, p.Unexpect(ctx, []byte("alice"), []byte("phone")))
	p.restart()
	return p
}

func TestUnexpectOfAnOldValueFlagsNoneThatTheDeviceHasChosenSince(t *testing.T) {
	for name, change := range map[string]func(*phone){
		"expected": func(p *phone) { p.await("phone+watch"); p.d.set("alice", "phone+watch") },
		"saved":    func(p *phone) { check(p.t, second(p.Replace(ctx, p.own("alice"), []byte("phone+watch")))) },
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) { healedByExpect(d, change).trustedLookup("phone+watch") })
		})
	}
}

func TestUnexpectOfAnOldValueFlagsNoOtherDevicesLaterValue(t *testing.T) {
	knownbug.Expect(t, "a recovery may have")
	run(t, func(t *testing.T, d *directory) {
		p := healedByExpect(d, func(p *phone) { p.d.set("alice", "phone+tablet") })
		if _, err := p.Client.Lookup(ctx, []byte("alice")); err != nil {
			t.Error(err)
		}
	})
}

func TestUnexpectUndoesNoCheckAndNoSave(t *testing.T) {
	for name, vouch := range map[string]func(*phone, client.Answer){
		"a check": func(p *phone, flagged client.Answer) { check(p.t, p.Acknowledge(ctx, flagged)) },
		"a save": func(p *phone, flagged client.Answer) {
			_, _ = p.Replace(ctx, flagged, []byte("a stolen key")) // which ends the call that first saved that value
			check(p.t, second(p.Replace(ctx, p.own("alice"), []byte("a stolen key"))))
		},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				p := d.distrusting(loseARevocation)
				flagged := p.refusedLookup("a stolen key")
				p.await("a stolen key")
				vouch(p, flagged)
				check(t, p.Unexpect(ctx, []byte("alice"), []byte("a stolen key")))
				p.trustedLookup("a stolen key")
			})
		})
	}
}

func TestARevivedKeyIsFlaggedIfItIsWrittenAgainAfterTheDistrustHasEnded(t *testing.T) {
	for name, end := range map[string]func(*phone){
		"by a sound value": func(p *phone) { p.d.set("alice", "a good key"); p.trustedLookup("a good key") },
		"by a check": func(p *phone) {
			p.d.set("alice", "a repair")
			check(p.t, p.Acknowledge(ctx, p.refusedLookup("a repair")))
		},
	} {
		for sequel, then := range map[string]func(*phone){
			"at once":                 func(*phone) {},
			"after a move":            func(p *phone) { p.d.migrate(); p.heed() },
			"after a second recovery": func(p *phone) { p.recoverTo(p.d); p.heed() },
		} {
			t.Run(name+", "+sequel, func(t *testing.T) {
				run(t, func(t *testing.T, d *directory) {
					p := d.distrusting(loseAContactsRevocation)
					end(p)
					then(p)
					p.d.set("alice", "a later key")
					p.trustedLookup("a later key")
					p.restart()
					p.d.set("alice", "a stolen key")
					p.refusedLookup("a stolen key")
					p.d.set("alice", "an edit")
					p.refusedLookup("an edit")
					p.d.set("alice", "a stolen key")
					check(t, p.Acknowledge(ctx, p.refusedLookup("a stolen key")))
					p.trustedLookup("a stolen key")
				})
			})
		}
	}
}

// Release 0.7.0 stored these states after the stories that their names tell.
func TestAStateOfRelease070KeepsItsFlags(t *testing.T) {
	for name, flagged := range map[string]bool{
		"report-acknowledged": true, "absence-reported": true, "answer-acknowledged": false, "owner-repaired": false,
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				if name != "absence-reported" {
					d.set("alice", "a stolen key")
				}
				d.postNotice(*d.abandon(), offlineKey)
				if request, err := os.ReadFile("testdata/state-11-" + name + ".request"); err == nil {
					check(t, second(d.RoundTrip(ctx, urls(1)[0], &api.Request{Op: api.OpUpdate, Body: request, Token: "owner of alice"})))
				}
				p := d.phoneFrom("state-11-"+name, withRecoveryKey)
				p.heed()
				d.set("alice", "an edit")
				if got := p.expect("alice", "an edit", 0).Reverted; got != flagged {
					t.Errorf("Reverted is %v", got)
				}
				if name == "owner-repaired" {
					d.set("alice", "a stolen key")
					p.refusedLookup("a stolen key")
				}
			})
		})
	}
}
