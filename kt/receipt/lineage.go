package receipt

import (
	"fmt"
	"io/fs"
	"slices"

	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// An app's bundle outlives moves and recoveries, so it may know neither the retiring log nor a later notice.
// The folder has the seals and the notices that lead there, and a verifier follows them as a phone did.

// SealFile names the file that has the kept proof of an earlier log's seal.
func SealFile(log kt.Hash) string { return fmt.Sprintf("seal-%x", log) }

// NoticeFile names the file that has a notice as it was published. A log's record of it lacks the hybrid signatures.
func NoticeFile(number uint64) string { return fmt.Sprint(noticePrefix, number) }

const noticePrefix = "notice-"

// extended returns the trust with each notice of a folder that the recovery keys approve, and each log to which a notice or a seal leads.
// It passes over a file that proves nothing, so a proof that rests on one fails as if it were not there.
func (t Trust) extended(files fs.FS) Trust {
	t.Configs, t.Earlier = slices.Clip(t.Configs), slices.Clip(t.Earlier)
	add := func(config *kt.Configuration) {
		if !slices.ContainsFunc(t.Configs, func(known *kt.Configuration) bool { return known.Hash() == config.Hash() }) {
			t.Configs = append(t.Configs, config)
		}
	}
	names, _ := fs.Glob(files, noticePrefix+"*") // the pattern is sound
	for _, name := range names {
		encoded, errFile := readSmall(files, name)
		notice, err := chain.ParseNotice(encoded)
		if errFile != nil || err != nil || t.RecoveryKeys.Verify(notice) != nil {
			continue
		}
		t.Earlier = append(t.Earlier, encoded)
		if config, err := kt.ParseConfiguration(notice.Successor.Configuration); err == nil {
			add(config)
		}
	}
	for followed := 0; followed < len(t.Configs); { // which grows meanwhile
		log := t.Configs[followed]
		followed++
		seal, errFile := readSmall(files, SealFile(log.Hash()))
		verifier, err := kt.NewVerifier(log, nil)
		if errFile != nil || err != nil {
			continue
		}
		if _, successor, err := chain.ReadKeptSeal(verifier, seal); err == nil {
			if config := offered(files, successor); len(config) > 0 && config[0].Hash() == successor {
				add(config[0])
			}
		}
	}
	return t
}
