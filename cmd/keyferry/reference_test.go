package main

import (
	"cmp"
	"encoding"
	"flag"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/cli"
)

var update = flag.Bool("update", false, "rewrite docs/reference.md")

func TestReferenceIsCurrent(t *testing.T) {
	const path = "../../docs/reference.md"
	p := &page{t: t}
	p.printf(`# Reference

This page lists every [command](#commands), [setting](#the-cluster-file), [metric](#metrics) and [alert](#alerts).
It is generated from the code that defines them, so change the code and run %s.

`, "`make reference`")
	p.commands()
	p.settings()
	p.metrics()
	p.alerts()
	want := strings.TrimSpace(p.String()) + "\n"
	if *update {
		p.check(os.WriteFile(path, []byte(want), 0o644))
	}
	if got, err := os.ReadFile(path); string(got) != want {
		t.Errorf("docs/reference.md is stale: run `make reference` (%v)", err)
	}
}

// page is the reference while it is being written.
type page struct {
	strings.Builder
	t *testing.T
}

func (p *page) check(err error) {
	p.t.Helper()
	if err != nil {
		p.t.Fatal(err)
	}
}

func (p *page) printf(format string, args ...any) { fmt.Fprintf(p, format, args...) }

// table writes nothing if there are no rows. The last column is the description, which no row may lack.
func (p *page) table(header []string, rows [][]string) {
	if len(rows) == 0 {
		return
	}
	for _, row := range slices.Concat([][]string{header, slices.Repeat([]string{"---"}, len(header))}, rows) {
		if row[len(row)-1] == "" {
			p.t.Errorf("%s has no description", row[0])
		}
		for _, cell := range row {
			p.printf("| %s ", strings.ReplaceAll(strings.Join(strings.Fields(cell), " "), "|", `\|`))
		}
		p.printf("|\n")
	}
	p.printf("\n")
}

func code(text string) string {
	if text == "" {
		return ""
	}
	return "`" + text + "`"
}

func (p *page) commands() {
	root := cli.Commands()
	p.printf("## Commands\n\n```text\n%s\n```\n\nEvery command takes `--help`, and `--json`, which makes it %s.\n\n", root.Long, root.PersistentFlags().Lookup("json").Usage)
	var rows [][]string
	for _, cmd := range root.Commands() {
		rows = append(rows, []string{fmt.Sprintf("[`%s`](#keyferry-%[1]s)", cmd.Name()), cmd.Short + "."})
	}
	p.table([]string{"Command", "Purpose"}, rows)
	for _, cmd := range root.Commands() {
		p.command(cmd)
	}
}

func (p *page) command(cmd *cobra.Command) {
	var rows [][]string
	addFlag := func(f *pflag.Flag) {
		if !f.Hidden && f.Name != "json" {
			rows = append(rows, flagRow(f))
		}
	}
	cmd.LocalFlags().VisitAll(addFlag)
	cmd.InheritedFlags().VisitAll(addFlag)
	slices.SortFunc(rows, slices.Compare)
	p.printf("### %s\n\n```text\n%s\n\n%s\n```\n\n", cmd.CommandPath(), cmd.UseLine(), cmp.Or(cmd.Long, cmd.Short+"."))
	p.table([]string{"Flag", "Default", "Meaning"}, rows)
	for _, sub := range cmd.Commands() {
		p.command(sub)
	}
}

func flagRow(f *pflag.Flag) []string {
	argument, usage := pflag.UnquoteUsage(f)
	value := code(f.DefValue)
	if slices.Contains([]string{"false", "0", "0s", "[]"}, f.DefValue) {
		value = ""
	}
	if before, stated, found := strings.Cut(usage, " (default "); found {
		usage, value = before, strings.TrimSuffix(stated, ")")
	}
	if usage != "" {
		usage = strings.ToUpper(usage[:1]) + usage[1:] + "."
	}
	return []string{code(strings.TrimSpace("--" + f.Name + " " + strings.ToUpper(argument))), value, usage}
}

func (p *page) settings() {
	tokens, log, node := deploy.Defaults()
	p.printf(`## The cluster file

The cluster file is TOML, and [deploy/cluster.toml](../deploy/cluster.toml) is an example. %s turns it into a folder for each
node, so a node has no file of its own for you to edit. Write durations as in "500ms" or "168h", and sizes as in "512MiB" or "3.5GiB".
A name has at most 63 lower-case letters, digits and inner hyphens. A setting that is fixed can change only by a move to another log.

`, "`keyferry init`")
	p.fields("### Top level\n\nThese settings go before any table.", "toml", deploy.Spec{})
	p.fields("### `[tokens]`", "toml", tokens)
	p.fields("### `[[log]]`", "toml", log)
	p.fields("### `[[log.cell]]`", "toml", deploy.CellSpec{})
	p.fields("### Nodes\n\nEach node is a table of these settings, whichever list it is in.", "toml", node)
	p.fields("### Edges\n\nEach item of `edges` is a table of these settings.", "toml", deploy.EdgeSpec{})
	p.fields("## edge.json\n\n`keyferry edge init` writes this file in an edge's folder.", "json", deploy.Edge{})
}

// fields writes a table of a struct's settings. Their meanings are the fields' comments, and their defaults the fields' values.
func (p *page) fields(heading, tag string, defaults any) {
	v := reflect.ValueOf(defaults)
	comments := p.fieldComments(v.Type().Name())
	var rows [][]string
	for field, value := range v.Fields() {
		name, _, _ := strings.Cut(field.Tag.Get(tag), ",")
		if name == "" {
			continue
		}
		meaning, _ := strings.CutPrefix(comments[field.Name], field.Name)
		if meaning != "" {
			meaning = code(name) + regexp.MustCompile(`journal/[\w-]+\.md`).ReplaceAllString(meaning, "[the journal](../$0)")
		}
		rows = append(rows, []string{code(name), code(p.literal(value)), meaning})
	}
	p.printf("%s\n\n", heading)
	p.table([]string{"Setting", "Default", "Meaning"}, rows)
}

// literal returns a value as a cluster file would have it, or nothing for a zero.
func (p *page) literal(v reflect.Value) string {
	if v.IsZero() {
		return ""
	}
	if marshaler, ok := v.Interface().(encoding.TextMarshaler); ok {
		text, err := marshaler.MarshalText()
		p.check(err)
		return fmt.Sprintf("%q", text)
	}
	if v.Kind() == reflect.String {
		return fmt.Sprintf("%q", v)
	}
	return fmt.Sprint(v)
}

func (p *page) fieldComments(typeName string) map[string]string {
	comments := map[string]string{}
	for _, name := range []string{"spec.go", "edge.go"} {
		file, err := parser.ParseFile(token.NewFileSet(), "../../internal/admin/deploy/"+name, nil, parser.ParseComments)
		p.check(err)
		for n := range ast.Preorder(file) {
			if spec, ok := n.(*ast.TypeSpec); ok && spec.Name.Name == typeName {
				for _, field := range spec.Type.(*ast.StructType).Fields.List {
					comments[field.Names[0].Name] = field.Doc.Text()
				}
			}
		}
	}
	return comments
}

func (p *page) alerts() {
	rules, err := os.ReadFile("../../deploy/alerts.yml")
	p.check(err)
	templates := strings.NewReplacer("{{ with $labels.log }}", "", "{{ end }}", "", "{{ . }}", "LOG", "{{ $labels.log }}", "LOG",
		"{{ $labels.role }}", "ROLE", "{{ $labels.instance }}", "NODE", "{{ $labels.node }}", "NODE", "{{ $labels.server }}", "NODE",
		"{{ $value | humanizeDuration }}", "TIME", "{{ $value | humanizePercentage }}", "N%")
	var rows [][]string
	for _, rule := range strings.Split(string(rules), "- alert: ")[1:] {
		field := func(key string) string {
			if found := regexp.MustCompile(`\b` + key + `: "?([^"\n]*?)["}]?\n`).FindStringSubmatch(rule); found != nil {
				return templates.Replace(found[1])
			}
			return ""
		}
		rows = append(rows, []string{code(strings.Fields(rule)[0]), field("severity"), field("for"), field("summary"), field("description")})
	}
	p.printf("## Alerts\n\n[deploy/alerts.yml](../deploy/alerts.yml) has these rules for Prometheus, with their exact conditions.\n")
	p.printf("An alert fires once its condition has held for the time under \"After\".\n\n")
	p.table([]string{"Alert", "Severity", "After", "Meaning", "What to do"}, rows)
}
