package token

import (
	"testing"
	"time"
)

func TestOnlyWrongGuessesCountAndTooManyHideTheRightOnes(t *testing.T) {
	l := Only()
	for i := range 100 + mostWrongGuesses {
		must(0, l.JudgeGuess(time.Hour, i >= 100))
	}
	if right, wrong := l.JudgeGuess(time.Hour, false), l.JudgeGuess(time.Hour, true); right == nil || wrong == nil || right.Error() != wrong.Error() {
		t.Errorf("a right guess gives %v, and a wrong one %v", right, wrong)
	}
	if must(0, l.JudgeGuess(time.Hour+guessInterval, true)); l.JudgeGuess(time.Hour+guessInterval, false) == nil {
		t.Error("one interval forgave more than one guess")
	}
}
