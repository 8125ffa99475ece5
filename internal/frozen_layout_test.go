package internal_test

import (
	"fmt"
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/testbed/frozen"
)

const layoutPath = "testdata/frozen-layout.txt"

// frozenFiles maps each package with frozen formats to the pattern of the files that are left out, which have only stored records or
// formats that are not frozen.
var frozenFiles = map[string]string{
	"base/mesh": "", "base/wire": "", "net/link": "", "net/route": "", "net/direct": "", "net/access": "", "net/transfer": "",
	"protocol/bulletin": "", "protocol/courier": "", "protocol/setsync": "", "protocol/versions": "",
	"identity":          "roster|reconcile|directory",
	"mission/event":     "former_team",
	"protocol/allhands": "table",
	"protocol/custody":  "record",
	"protocol/message":  "backlog|inbox.*|marks|migration|outgoing|outbox|record|retention",
}

// wireConstant matches the names of the constants that are values or units of fields.
var wireConstant = regexp.MustCompile(`^(kind|type|flag|packet|frame|envelope|content|summary|submit|offer|verdict|cause|pong|receipt|bulletin|body(Inline|From|Over)|` +
	`Protocol|Class|Purpose|Priority|Scope|Kind|Role)[A-Z]|(Unit|UnitM|cellMetres|Flag|Scale|PayloadBytes|ChunkBytes|windowSegments)$`)

// otherConstant matches those among them that only tune a node, or that count others and so rise with an extension.
var otherConstant = regexp.MustCompile(`(Count|Limit|Delay|Lifetime|Efficiency|Weight|summaryBytes|backoffUnit|maxWavePayloadBytes)$`)

// layoutWriter describes how the source of one package uses packages wire and encoding/binary.
type layoutWriter struct {
	info  *types.Info
	lines []string
}

func isWireType(candidate types.Type) bool {
	name := strings.TrimPrefix(strings.TrimPrefix(candidate.String(), "*"), modulePrefix)
	return name == "internal/base/wire.Buffer" || name == "internal/base/wire.Reader"
}

// formatArguments gives the value of each constant. It gives the source of the others only if isWritten is set.
func (w *layoutWriter) formatArguments(arguments []ast.Expr, isWritten bool) string {
	var formatted []string
	for _, argument := range arguments {
		switch described := w.info.Types[argument]; {
		case described.Value != nil:
			formatted = append(formatted, described.Value.String())
		case isWritten && described.Type != nil && !isWireType(described.Type) && described.Type.String() != "[]byte":
			formatted = append(formatted, types.ExprString(argument))
		}
	}
	return strings.Join(formatted, ", ")
}

// describeCall returns "" unless call reads or writes a field, or passes a buffer or a reader on.
func (w *layoutWriter) describeCall(call *ast.CallExpr) string {
	name, _ := call.Fun.(*ast.Ident)
	if selector, isSelector := call.Fun.(*ast.SelectorExpr); isSelector {
		name = selector.Sel
	}
	function, _ := w.info.Uses[name].(*types.Func)
	if function == nil || function.Pkg() == nil || slices.Contains([]string{"Err", "Fail", "NewReader"}, function.Name()) {
		return ""
	}
	signature := function.Signature()
	isField := function.Pkg().Path() == "encoding/binary" || signature.Recv() != nil && isWireType(signature.Recv().Type())
	isNested := signature.Results().Len() > 0 && isWireType(signature.Results().At(0).Type()) || strings.HasPrefix(strings.ToLower(function.Name()), "read") &&
		slices.ContainsFunc(slices.Collect(signature.Params().Variables()), func(parameter *types.Var) bool { return isWireType(parameter.Type()) })
	if !isField && !isNested {
		return ""
	}
	return fmt.Sprintf("%s(%s)", function.Name(), w.formatArguments(call.Args, isField))
}

func (w *layoutWriter) addFunction(prefix string, function *ast.FuncDecl) {
	// An inner call ends before an outer one, so this is the order of the fields.
	operations := map[token.Pos]string{}
	ast.Inspect(function, func(node ast.Node) bool {
		switch node := node.(type) {
		case *ast.CallExpr:
			if operation := w.describeCall(node); operation != "" {
				operations[node.End()] = operation
			}
		case *ast.CompositeLit:
			if len(node.Elts) > 0 && isWireType(w.info.TypeOf(node)) {
				operations[node.End()] = "{" + w.formatArguments(node.Elts, true) + "}"
			}
		}
		return true
	})
	if len(operations) == 0 {
		return
	}
	if function.Recv != nil {
		prefix += strings.TrimPrefix(types.ExprString(function.Recv.List[0].Type), "*") + "."
	}
	line := prefix + function.Name.Name + ":"
	for _, position := range slices.Sorted(maps.Keys(operations)) {
		line += " " + operations[position]
	}
	w.lines = append(w.lines, line)
}

func (w *layoutWriter) addConstants(prefix string, group *ast.GenDecl) {
	for _, specification := range group.Specs {
		for _, name := range specification.(*ast.ValueSpec).Names {
			constant, _ := w.info.Defs[name].(*types.Const)
			if wireConstant.MatchString(name.Name) && !otherConstant.MatchString(name.Name) || constant != nil && strings.HasSuffix(constant.Type().String(), "event.Traits") {
				w.lines = append(w.lines, fmt.Sprintf("%s%s = %s", prefix, name.Name, constant.Val()))
			}
		}
	}
}

// describeLayout returns one line for each function of the frozen packages that encodes or decodes, and for each constant of a field.
func describeLayout(t *testing.T) []string {
	arguments := []string{"list", "-export", "-deps", "-f", "{{.ImportPath}} {{.Export}}"}
	for directory := range frozenFiles {
		arguments = append(arguments, "./"+directory)
	}
	listing, err := exec.CommandContext(t.Context(), "go", arguments...).Output()
	require.NoError(t, err)
	exportPaths := map[string]string{}
	for line := range strings.Lines(string(listing)) {
		importPath, exportPath, _ := strings.Cut(strings.TrimSpace(line), " ")
		exportPaths[importPath] = exportPath
	}
	fileSet := token.NewFileSet()
	config := types.Config{Importer: importer.ForCompiler(fileSet, "gc", func(path string) (io.ReadCloser, error) { return os.Open(exportPaths[path]) })}
	w := layoutWriter{info: &types.Info{Types: map[ast.Expr]types.TypeAndValue{}, Defs: map[*ast.Ident]types.Object{}, Uses: map[*ast.Ident]types.Object{}}}
	for directory, excluded := range frozenFiles {
		paths, err := filepath.Glob(directory + "/*.go")
		require.NoError(t, err)
		var files []*ast.File
		var declarations []ast.Decl
		for _, path := range slices.DeleteFunc(paths, func(path string) bool { return strings.HasSuffix(path, "_test.go") }) {
			file, err := parser.ParseFile(fileSet, path, nil, 0)
			require.NoError(t, err)
			if files = append(files, file); !regexp.MustCompile(`/(` + excluded + `)\.go$`).MatchString(path) {
				declarations = append(declarations, file.Decls...)
			}
		}
		_, err = config.Check(modulePrefix+"internal/"+directory, fileSet, files, w.info)
		require.NoError(t, err)
		for _, declaration := range declarations {
			if function, isFunction := declaration.(*ast.FuncDecl); isFunction {
				w.addFunction(filepath.Base(directory)+".", function)
			} else if group := declaration.(*ast.GenDecl); group.Tok == token.CONST {
				w.addConstants(filepath.Base(directory)+".", group)
			}
		}
	}
	slices.Sort(w.lines)
	return w.lines
}

// Many datagrams are encoded amid the state of a protocol, where no recording of bytes could reach them without also pinning its timing.
// After a rename or a move that changes no byte, edit the line. A new line must be an extension that docs/versions.md allows.
func TestFrozenLayoutOfEveryEncoderAndDecoder(t *testing.T) {
	text, err := os.ReadFile(layoutPath)
	require.NoError(t, err)
	recorded, actual := strings.FieldsFunc(string(text), func(character rune) bool { return character == '\n' }), describeLayout(t)
	removed := slices.DeleteFunc(slices.Clone(recorded), func(line string) bool { return slices.Contains(actual, line) })
	added := slices.DeleteFunc(slices.Clone(actual), func(line string) bool { return slices.Contains(recorded, line) })
	if len(removed) == 0 && os.Getenv(frozen.RecordVariable) != "" {
		require.NoError(t, os.WriteFile(layoutPath, []byte(strings.Join(actual, "\n")+"\n"), 0o644))
		return
	}
	assert.Zero(t, len(removed)+len(added), "%s\nonly in internal/%s:\n%s\nonly in the source:\n%s", frozen.Advice, layoutPath, strings.Join(removed, "\n"), strings.Join(added, "\n"))
}
