package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/kt"
)

func (a *app) monitorCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "monitor --dir D --device NAME", Short: "Catch a device up on every log", Args: cobra.NoArgs,
		Long: `Catch a device up on every log, however long it has slept.

It lists, once, the versions of the device's own labels that it did not write. When it has closed
a sealed log's history, it says so to the registrar. An alarm is repeated until it is acknowledged.
If it cannot finish, it still lists what it has found, and the next run lists that again.`,
	}
	acknowledge := cmd.Flags().Bool("acknowledge", false, "lift the alarms that this run reports")
	return a.asPhone(cmd, func(ctx context.Context, h handset, _ []string) error {
		var report client.Report
		failure := a.during("monitoring", func() (err error) { report, err = h.Monitor(ctx); return err })
		if failure != nil && !has[*client.MisbehaviorError](failure) && len(report.Changes) == 0 {
			return failure
		}
		r, err := h.summarise(report)
		if err != nil {
			return errors.Join(failure, err)
		}
		if failure == nil {
			r.Statement, failure = h.attest(ctx)
		}
		if failure != nil {
			r.Error = failure.Error()
		}
		if err := a.print(r, "%s", r); err != nil {
			return err
		}
		if failure != nil && (!has[*client.MisbehaviorError](failure) || !*acknowledge) {
			return failure
		}
		return errors.Join(failure, h.Acknowledge(ctx, report))
	})
}

type monitorJSON struct {
	Logs      []watchedLog `json:"logs"`
	Owned     []ownedValue `json:"owned"`
	Changes   []ownedValue `json:"changes"`
	Caveats   []caveat     `json:"caveats,omitempty"`
	Alarms    []logAlarm   `json:"alarms,omitempty"`
	Statement string       `json:"statement,omitempty"`
	Error     string       `json:"error,omitempty"`
}

type watchedLog struct {
	Log         string       `json:"log"`
	TreeSize    kt.Size      `json:"tree_size"`
	Timestamp   kt.Timestamp `json:"timestamp_ms"`
	Sealed      bool         `json:"sealed"`
	History     string       `json:"history"`
	Unconfirmed bool         `json:"unconfirmed,omitempty"`
	Compared    kt.Size      `json:"compared"`
	Uncompared  string       `json:"uncompared,omitempty"`
}

// logAlarm is an alarm about a whole log.
type logAlarm struct {
	Log      string     `json:"log"`
	Alarm    client.Lie `json:"alarm"`
	Evidence string     `json:"evidence,omitempty"` // the path of a file
}

type caveat struct {
	Log    string        `json:"log"`
	Caveat client.Caveat `json:"caveat"`
	Label  []byte        `json:"label,omitempty"`
}

type ownedValue struct {
	Label    []byte     `json:"label"`
	Log      string     `json:"log"`
	Version  kt.Version `json:"version"`
	Value    []byte     `json:"value"`
	Erased   bool       `json:"erased,omitempty"`
	Withheld bool       `json:"withheld,omitempty"`
	Alarm    client.Lie `json:"alarm,omitempty"`
}

// summarise also saves the evidence in a report.
func (h handset) summarise(report client.Report) (*monitorJSON, error) {
	r := &monitorJSON{Owned: []ownedValue{}, Changes: []ownedValue{}}
	for _, l := range report.Logs {
		watched := watchedLog{h.logName(l.Log), l.Size, l.Timestamp, l.Sealed, l.History.String(), l.Unconfirmed, l.Compared, ""}
		if l.Uncompared != nil {
			watched.Uncompared = l.Uncompared.Error()
		}
		r.Logs = append(r.Logs, watched)
	}
	for _, v := range report.Owned {
		if v.Found || v.Erased {
			r.Owned = append(r.Owned, ownedValue{v.Label, h.logName(v.Log), v.Version, v.Value, v.Erased, false, ""})
		}
	}
	for _, v := range report.Changes {
		if v.OfLog() {
			path, err := h.saveEvidence(v.Evidence)
			if err != nil {
				return nil, err
			}
			r.Alarms = append(r.Alarms, logAlarm{h.logName(v.Log), v.Lie, path})
			continue
		}
		if v.Caveat != "" {
			r.Caveats = append(r.Caveats, caveat{h.logName(v.Log), v.Caveat, v.Label})
			continue
		}
		r.Changes = append(r.Changes, ownedValue{v.Label, h.logName(v.Log), v.Version, v.Value, v.Erased, v.Withheld, v.Lie})
	}
	return r, nil
}

func (r *monitorJSON) String() string {
	var text strings.Builder
	for _, l := range r.Logs {
		if l.Sealed {
			fmt.Fprintf(&text, "The %s log is sealed at head %d: %s.\n", l.Log, l.TreeSize, l.History)
		} else {
			fmt.Fprintf(&text, "The %s log is checked up to head %d, signed %v ago.\n", l.Log, l.TreeSize, age(l.Timestamp))
		}
		if l.Uncompared != "" {
			fmt.Fprintf(&text, "The %s log could not be checked for a fork this time: %s\n", l.Log, l.Uncompared)
		}
	}
	for _, c := range r.Caveats {
		if len(c.Label) > 0 {
			fmt.Fprintf(&text, "Warning about %s: %s.\n", printable(c.Label), c.Caveat)
		} else {
			fmt.Fprintf(&text, "Warning about the %s log: %s.\n", c.Log, c.Caveat)
		}
	}
	for _, a := range r.Alarms {
		fmt.Fprintf(&text, "ALARM about the %s log: %s.\n", a.Log, a.Alarm)
		if a.Evidence != "" {
			fmt.Fprintf(&text, "%s%s\n", checkHint, a.Evidence)
		}
	}
	for _, v := range r.Changes {
		if v.Alarm == client.LieUnpublished {
			fmt.Fprintf(&text, "ALARM about %s: %s.\n", printable(v.Label), v.Alarm)
		} else {
			fmt.Fprintf(&text, "Not written by this device: %v\n", v)
		}
	}
	for _, v := range r.Owned {
		fmt.Fprintf(&text, "Current: %v\n", v)
	}
	return text.String() + r.Statement
}

func (v ownedValue) String() string {
	value := printable(v.Value)
	if v.Erased {
		value = "erased"
	} else if v.Withheld {
		value = "withheld, with no proof of an erasure"
	}
	text := fmt.Sprintf("%s version %d in the %s log, %s", printable(v.Label), v.Version, v.Log, value)
	if v.Alarm != "" {
		text += " ALARM: " + string(v.Alarm)
	}
	return text
}
