package main

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

// The metrics are read from the source, because no one process registers them all, and a vector is invisible until it is used.
// A test in internal/admin/status checks the result against what a running cluster serves.
func (p *page) metrics() {
	packages := map[string][]ast.Node{}
	p.check(filepath.WalkDir("../../internal", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.Name() == "testing" || entry.Name() == "testdata":
			return fs.SkipDir
		case !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go"):
			return nil
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.SkipObjectResolution)
		packages[filepath.Dir(path)] = append(packages[filepath.Dir(path)], file)
		return err
	}))
	var rows [][]string
	for _, files := range packages {
		constants := constantsOf(files)
		for _, file := range files {
			rows = append(rows, metricsOf(file, constants)...)
		}
	}
	slices.SortFunc(rows, slices.Compare)
	p.printf(`## Metrics

A node, an edge or a publisher serves these at /metrics on its metrics address, beside the usual metrics of a Go process.
The word after %s says which part of the process reports a metric. Lookup servers have the %s metrics too.
A shared lookup server reports each log's metrics apart, and adds the labels %s and %s to them.

`, code("keyferry_"), code("keyferry_replica_"), code("node"), code("log"))
	p.table([]string{"Metric", "Type", "Labels", "Meaning"}, slices.CompactFunc(rows, slices.Equal))
}

// scope gives the string that each constant or parameter stands for.
type scope map[string]string

func constantsOf(files []ast.Node) scope {
	s := scope{}
	for _, file := range files {
		for n := range ast.Preorder(file) {
			if spec, ok := n.(*ast.ValueSpec); ok {
				for i, value := range spec.Values {
					s[spec.Names[i].Name] = s.text(value)
				}
			}
		}
	}
	return s
}

// text evaluates a sum of strings. Anything else is empty.
func (s scope) text(e ast.Expr) string {
	switch e := e.(type) {
	case *ast.BasicLit:
		text, _ := strconv.Unquote(e.Value)
		return text
	case *ast.Ident:
		return s[e.Name]
	case *ast.BinaryExpr:
		return s.text(e.X) + s.text(e.Y)
	}
	return ""
}

// metricsOf returns a row for each metric that a file defines.
func metricsOf(file ast.Node, constants scope) (rows [][]string) {
	ast.PreorderStack(file, nil, func(n ast.Node, stack []ast.Node) bool {
		switch n := n.(type) {
		case *ast.CallExpr:
			if prometheusName(n.Fun) == "NewDesc" {
				rows = append(rows, []string{code(constants.text(n.Args[0])), "gauge", labelNames(n.Args[2]), constants.text(n.Args[1])})
			}
		case *ast.CompositeLit:
			if kind, isOptions := strings.CutSuffix(prometheusName(n.Type), "Opts"); isOptions {
				for _, s := range callScopes(stack, constants) {
					rows = append(rows, metricRow(strings.ToLower(kind), n, stack[len(stack)-1], s))
				}
			}
		}
		return true
	})
	return rows
}

func metricRow(kind string, options *ast.CompositeLit, parent ast.Node, s scope) []string {
	fields := map[string]ast.Expr{}
	for _, element := range options.Elts {
		pair := element.(*ast.KeyValueExpr)
		fields[pair.Key.(*ast.Ident).Name] = pair.Value
	}
	name := strings.Trim(s.text(fields["Namespace"])+"_"+s.text(fields["Subsystem"])+"_"+s.text(fields["Name"]), "_")
	labels := labelNames(fields["ConstLabels"])
	if call, ok := parent.(*ast.CallExpr); ok && labels == "" {
		labels = labelNames(call.Args[len(call.Args)-1])
	}
	return []string{code(name), kind, labels, s.text(fields["Help"])}
}

// labelNames lists the strings of a slice literal, or the keys of a map literal.
func labelNames(e ast.Expr) string {
	var names []string
	if literal, ok := e.(*ast.CompositeLit); ok {
		for _, element := range literal.Elts {
			if pair, ok := element.(*ast.KeyValueExpr); ok {
				element = pair.Key
			}
			if name := (scope{}).text(element); name != "" {
				names = append(names, code(name))
			}
		}
	}
	return strings.Join(names, ", ")
}

func prometheusName(e ast.Expr) string {
	if selector, ok := e.(*ast.SelectorExpr); ok && isIdent(selector.X, "prometheus") {
		return selector.Sel.Name
	}
	return ""
}

func isIdent(e ast.Expr, name string) bool {
	ident, ok := e.(*ast.Ident)
	return ok && ident.Name == name
}

// callScopes returns one scope for each call of the helper in which a definition stands, or just the constants if it stands in none.
func callScopes(stack []ast.Node, constants scope) (scopes []scope) {
	name, parameters, visibleIn := enclosingHelper(stack)
	if visibleIn == nil {
		return []scope{constants}
	}
	for n := range ast.Preorder(visibleIn) {
		if call, ok := n.(*ast.CallExpr); ok && isIdent(call.Fun, name) {
			s := maps.Clone(constants)
			for i, parameter := range parameters {
				s[parameter] = constants.text(call.Args[i])
			}
			scopes = append(scopes, s)
		}
	}
	return scopes
}

// enclosingHelper finds the function on the stack that has a parameter named help, and the block or file in which it can be called.
func enclosingHelper(stack []ast.Node) (name string, parameters []string, visibleIn ast.Node) {
	for i, n := range stack {
		var signature *ast.FuncType
		switch n := n.(type) {
		case *ast.FuncDecl:
			name, signature = n.Name.Name, n.Type
		case *ast.AssignStmt:
			if literal, ok := n.Rhs[0].(*ast.FuncLit); ok {
				name, signature = fmt.Sprint(n.Lhs[0]), literal.Type
			}
		}
		if signature == nil {
			continue
		}
		parameters = nil
		for _, field := range signature.Params.List {
			for _, ident := range field.Names {
				parameters = append(parameters, ident.Name)
			}
		}
		if slices.Contains(parameters, "help") {
			return name, parameters, stack[i-1]
		}
	}
	return "", nil, nil
}
