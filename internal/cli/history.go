package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

const provenLegend = `PROVEN lists what was verified against the log's signed head. The rest is only the servers' word.`

// writerLegends explains each kind of writer, in the order of the command's help.
var writerLegends = []struct {
	writer operator.Writer
	means  string
}{
	{operator.ByDevice, "an update with an owner's token: one of the user's phones, or anybody who can mint such a token"},
	{operator.ByPublish, "a row that was published with the account service's or an operator's certificate"},
	{operator.ByImport, "an operator's `keyferry import`"},
	{operator.ByMove, "the move's copy of the last value in the previous log"},
	{operator.ByTombstone, "the move's mark that the label has left this log"},
	{operator.ByRecovery, "a recovery's copy of the last value that survived"},
	{operator.ByErasure, "an erasure's mark, or the value that it spared and wrote again"},
	{operator.ByUnknown, "the sign of its writer was erased with its value"},
}

func legendOfWriters(wanted func(operator.Writer) bool) (text string) {
	for _, l := range writerLegends {
		if wanted(l.writer) {
			text += fmt.Sprintf("  %-10s %s\n", l.writer, l.means)
		}
	}
	return text
}

type historyJSON struct {
	Logs     []historyLogJSON `json:"logs"`
	Versions []versionJSON    `json:"versions"`
}

// historyLogJSON has either the head at which a log was read, or why it was not.
type historyLogJSON struct {
	Name     string       `json:"log"`
	TreeSize kt.Size      `json:"tree_size,omitempty"`
	Root     string       `json:"root,omitempty"`
	Time     kt.Timestamp `json:"timestamp_ms,omitempty"`
	Unread   string       `json:"unread,omitempty"`
}

type versionJSON struct {
	Log       string          `json:"log"`
	Version   int             `json:"version"`
	Timestamp kt.Timestamp    `json:"timestamp_ms"`
	Writer    operator.Writer `json:"writer"`
	OrWriter  operator.Writer `json:"or_writer,omitempty"`
	Revision  *uint64         `json:"revision,omitempty"`
	Value     []byte          `json:"value"` // null for all but a user's value
	Erased    bool            `json:"erased,omitempty"`
	Proven    []string        `json:"proven"`

	shown string // the value, in the table
}

func (a *app) historyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "history --dir D LABEL", Short: "List a label's versions, with the time and the kind of writer of each", Args: cobra.ExactArgs(1),
		Long: "List every version of a label in every log that still has replicas, oldest first. It changes nothing.\n\n" +
			provenLegend + "\n\nThe kinds of writer:\n" + legendOfWriters(func(operator.Writer) bool { return true }) +
			"\nIf a log should answer and does not, the others are listed and the exit code is 3.\n\n" +
			"With --json, each of \"versions\" has log, version, timestamp_ms, writer, value (base64 or null) and the list proven,\n" +
			"and where they apply or_writer, revision and erased. Each of \"logs\" has its head, or why it is unread.",
	}
	bytesOf := base64Flag(cmd)
	cmd.RunE = a.with(operatorsFolder, func(ctx context.Context, f *deploy.Folder, args []string) error {
		label, err := bytesOf(args[0])
		if err != nil {
			return err
		} else if len(label) == 0 || len(label) > api.MaxLabel || chain.IsReserved(label) {
			return usagef("a user's label has 1 to %d bytes, and is not one of the directory's own", api.MaxLabel)
		}
		return a.history(ctx, f, label)
	})
	return a.dirFlag(cmd)
}

func (a *app) history(ctx context.Context, f *deploy.Folder, label []byte) error {
	recovery, err := deploy.ReadRecovery(f.Dir)
	if err != nil {
		return err
	}
	var (
		o        = operator.Operator{Host: host.OS{}, Net: f.Net(), Layout: f.Layout}
		j        = historyJSON{Versions: []versionJSON{}}
		before   *operator.History
		failures error
	)
	for _, log := range f.Layout().Logs {
		h, gone, err := readHistory(ctx, o, log, recovery, label, before, f.IsStamping(log))
		if before = h; errors.Is(err, operator.ErrUnproven) {
			return misbehaviour{fmt.Errorf("log %q: %w", log.Name, err)}
		} else if err != nil {
			gone, failures = strings.Map(harmless, err.Error()), errors.Join(failures, fmt.Errorf("the history is incomplete: log %q: %w", log.Name, err))
		}
		if h == nil {
			j.Logs = append(j.Logs, historyLogJSON{Name: log.Name, Unread: gone})
			continue
		}
		j.Logs = append(j.Logs, historyLogJSON{Name: log.Name, TreeSize: h.Head.Size, Root: fmt.Sprintf("%x", h.Head.Root), Time: h.Time})
		for i, v := range h.Versions {
			j.Versions = append(j.Versions, describeVersion(log.Name, i, v))
		}
	}
	return errors.Join(a.print(j, "%s", j.text(label)), failures)
}

// readHistory returns a label's history in one log, or else why that is gone for good.
func readHistory(ctx context.Context, o operator.Operator, log *layout.Log, recovery *deploy.Recovery, label []byte, before *operator.History, stamping bool) (_ *operator.History, gone string, _ error) {
	logs, ends := o.Layout().Logs, recovery.Ends()
	ended := slices.IndexFunc(ends, func(e chain.End) bool { return e.Log == log.ID() })
	switch recovered := slices.IndexFunc(logs, recovery.LeadsTo); {
	case len(log.Cells) == 0 && ended >= 0:
		return nil, "it was retired or abandoned, and has no replicas any more", nil
	case len(log.Cells) == 0:
		return nil, "it is retired, and its archive has no versions", nil
	case ended >= 0 && recovered >= 0: // the notice lists every log before its successor, sealed or not
		_, err := o.Read(ctx, logs[recovered].Name, chain.TopicFinal.Label(log.ID()))
		if api.Is(err, api.NotFound) {
			return nil, "a recovery abandoned it, and copied only each label's last value", nil
		} else if err != nil {
			return nil, "", err
		}
	}
	h, err := o.History(ctx, log, label, before, stamping)
	if err == nil && ended >= 0 && h.Head.Root != ends[ended].Root {
		return nil, "", fmt.Errorf("%w: its head is not the one that the recovery's notice names", operator.ErrUnproven)
	}
	return h, "", err
}

func describeVersion(log string, version int, v operator.PastVersion) versionJSON {
	j := versionJSON{Log: log, Version: version, Timestamp: v.Time, Writer: v.Writer, OrWriter: v.Or, Revision: v.Revision, Proven: []string{}}
	switch {
	case v.Value == nil:
		j.Erased, j.shown = true, "(erased)"
	case v.Value.Kind == chain.KindTombstone:
		j.shown = "(moved to the next log)"
	case v.Value.Kind == chain.KindErased:
		j.shown = "(mark of erasure)"
	default:
		j.Value, j.shown = append([]byte{}, v.Value.Bytes...), printable(v.Value.Bytes)
	}
	for i, proven := range []bool{v.ValueProven, v.TimeProven, v.WriterProven} {
		if proven {
			j.Proven = append(j.Proven, []string{"value", "time", "writer"}[i])
		}
	}
	return j
}

func (j historyJSON) text(label []byte) string {
	text, seen := new(strings.Builder), map[operator.Writer]bool{}
	if len(j.Versions) == 0 {
		fmt.Fprintf(text, "%s has no version in the logs that were read.\n", printable(label))
	} else {
		fmt.Fprintf(text, "The versions of %s, oldest first:\n\n", printable(label))
		table := tabwriter.NewWriter(text, 0, 0, 2, ' ', 0)
		fmt.Fprintln(table, "LOG\tVERSION\tTIME (UTC)\tWRITER\tPROVEN\tVALUE")
		for _, v := range j.Versions {
			seen[v.Writer], seen[v.OrWriter] = true, true
			fmt.Fprintf(table, "%s\t%d\t%s\t%s\t%s\t%s\n", v.Log, v.Version, time.UnixMilli(int64(v.Timestamp)).UTC().Format("2006-01-02 15:04:05.000"),
				v.describeWriter(), cmp.Or(strings.Join(v.Proven, ","), "nothing"), v.shown)
		}
		table.Flush()
		fmt.Fprintf(text, "\n%s\n%s", provenLegend, legendOfWriters(func(w operator.Writer) bool { return seen[w] }))
	}
	for _, log := range j.Logs {
		if log.Unread != "" {
			fmt.Fprintf(text, "The %s log was NOT read: %s.\n", log.Name, log.Unread)
		} else {
			fmt.Fprintf(text, "It is proven that the %s log has no other version at head %d, signed %v ago.\n", log.Name, log.TreeSize, age(log.Time))
		}
	}
	return text.String()
}

// doubts says why a second writer cannot be ruled out.
var doubts = map[operator.Writer]string{
	operator.ByDevice:  "or a device that signed up in the move",
	operator.ByPublish: "or publish, if saved before 0.7.0",
	operator.ByImport:  "or import",
}

func (v versionJSON) describeWriter() string {
	var notes []string
	if v.OrWriter != "" {
		notes = append(notes, doubts[v.OrWriter])
	}
	if v.Revision != nil {
		notes = append(notes, fmt.Sprintf("value of revision %d", *v.Revision))
	}
	if notes == nil {
		return string(v.Writer)
	}
	return fmt.Sprintf("%s (%s)", v.Writer, strings.Join(notes, "; "))
}
