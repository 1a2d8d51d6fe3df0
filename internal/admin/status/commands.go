package status

import (
	"regexp"
	"strings"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/layout"
)

var (
	command   = regexp.MustCompile("`keyferry [^`]*")
	plainWord = regexp.MustCompile(`^[\w./@:+-]+$`)
)

// noteFolder remembers what the commands that the report suggests are to run on. A viewer's folder can run none of them.
func (r *Report) noteFolder(f *deploy.Folder) {
	r.trial, r.dir = local.Is(f.Dir), f.Dir
	if f.Credentials().Identity.Role != layout.Operator {
		r.dir = "OPERATORS-FOLDER"
	} else if !plainWord.MatchString(r.dir) {
		r.dir = "'" + strings.ReplaceAll(r.dir, "'", `'\''`) + "'"
	}
}

// Runnable adds --dir to each command in a text, so that a reader can paste it into a shell.
func (r *Report) Runnable(text string) string {
	return command.ReplaceAllStringFunc(text, func(words string) string {
		return words + onlyIf(r.dir != "" && !strings.Contains(words, " --dir "), " --dir "+r.dir)
	})
}

// piece is part of a sentence.
type piece struct {
	Text string
	Code bool
}

// prose cuts a sentence at the backquotes around its commands.
func prose(sentence string) (pieces []piece) {
	if strings.Count(sentence, "`")%2 == 1 {
		return []piece{{Text: sentence}}
	}
	for i, text := range strings.Split(sentence, "`") {
		pieces = append(pieces, piece{text, i%2 == 1})
	}
	return pieces
}
