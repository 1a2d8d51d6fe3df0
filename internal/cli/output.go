package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/kt"
)

// print writes a command's result: v with --json, and otherwise the text, as whole lines.
func (a *app) print(v any, format string, args ...any) error {
	a.printed = true
	if a.json {
		return json.NewEncoder(a.out).Encode(v)
	}
	_, err := fmt.Fprintln(a.out, strings.TrimRight(fmt.Sprintf(format, args...), "\n"))
	return err
}

// printable returns a user's bytes in quotes, escaped so that they cannot steer a terminal.
func printable(b []byte) string { return strconv.Quote(string(b)) }

// age says how long ago a head was signed.
func age(t kt.Timestamp) time.Duration {
	return max(time.Since(time.UnixMilli(int64(t))), 0).Round(100 * time.Millisecond)
}

// meter shows progress on standard error: in place on a terminal, and otherwise a line now and then.
type meter struct {
	out      io.Writer
	title    string
	terminal bool
	start    time.Time
	stop     func() // ends the showing of the time that passes, or is nil

	mu    sync.Mutex
	shown time.Time
	text  string
	dirty bool // the cursor is at the end of a line of ours
}

func (a *app) progress(title string) *meter {
	m := &meter{out: a.log, title: title, start: time.Now(), shown: time.Now()}
	if f, ok := a.log.(*os.File); ok {
		info, err := f.Stat()
		m.terminal = err == nil && info.Mode()&os.ModeCharDevice != 0
	}
	return m
}

// Set shows a count, and the time left at the average rate so far. The total may be zero if it is unknown.
func (m *meter) Set(done, total uint64) {
	if done == 0 || total < done {
		m.Say(fmt.Sprint(done))
		return
	}
	left := time.Duration(float64(time.Since(m.start)) * float64(total-done) / float64(done))
	m.Say(fmt.Sprintf("%d of %d (%d%%), about %v left", done, total, 100*done/total, left.Round(time.Second)))
}

// Say shows any text.
func (m *meter) Say(text string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	interval, format := 5*time.Second, "%s: %s\n"
	if m.terminal {
		interval, format = 200*time.Millisecond, "\r%s: %s\x1b[K"
	}
	if text == m.text {
		interval = 30 * time.Second // still a sign of life in a log file
	}
	if time.Since(m.shown) >= interval {
		m.shown, m.text, m.dirty = time.Now(), text, m.terminal
		fmt.Fprintf(m.out, format, m.title, text)
	}
}

// Done clears the line.
func (m *meter) Done() {
	if m.stop != nil {
		m.stop()
		m.stop = nil
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.dirty {
		m.dirty = false
		fmt.Fprint(m.out, "\r\x1b[K")
	}
}

// Step is Set for one step after another. One that starts with two zeros has no measure of its own.
func (m *meter) Step(title string, done, total uint64) {
	if title != m.title {
		m.Done()
		m.title, m.text, m.start, m.shown = title, "", time.Now(), time.Now()
		if done == 0 && total == 0 {
			m.showTime()
		}
	}
	m.Set(done, total)
}

// showTime shows the time that passes, until Done.
func (m *meter) showTime() {
	var showing sync.WaitGroup
	ctx, cancel := context.WithCancel(context.Background())
	m.stop = func() { cancel(); showing.Wait() }
	showing.Go(func() {
		for host.Sleep(ctx, host.OS{}, time.Second) == nil {
			m.Say(time.Since(m.start).Round(time.Second).String())
		}
	})
}

// during shows the time that passes while a step with no measure of its own runs.
func (a *app) during(title string, step func() error) error {
	m := a.progress(title)
	defer m.Done()
	m.showTime()
	return step()
}
