package script

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	lua "github.com/yuin/gopher-lua"
	"github.com/yuin/gopher-lua/ast"
	"github.com/yuin/gopher-lua/parse"
)

// rewriter changes a script's syntax, so that no instruction of the machine can cost more than
// a step. Whatever might becomes a call of one of the operators.
//
// It also steers round the flaws of gopher-lua's compiler and machine, which the comments below name.
// The widest is that an error cuts every closure off from the local variables that it shares, even if
// pcall catches it. So in a script that uses pcall, each shared variable is boxed in a table.
type rewriter struct {
	locals []local
	// level is how many functions enclose the syntax in hand, and depth how many nodes.
	level, depth int
	// functions counts those that have been met.
	functions int
	// shared gathers the names that closures use, and catches whether pcall is used. A second pass boxes them.
	shared, boxed map[string]bool
	catches       bool
	err           error
}

type local struct {
	name  string
	level int
}

// shortBytes is the length of a string that can be compared or hashed within a step.
const shortBytes = 64

func parseAndRewrite(source []byte) ([]ast.Stmt, error) {
	for r := (&rewriter{shared: map[string]bool{}}); ; r.boxed = r.shared {
		chunk, err := parse.Parse(bytes.NewReader(source), chunkName)
		if err != nil {
			return nil, err
		}
		if chunk = r.block(nil, chunk); r.err != nil || !r.catches || r.boxed != nil {
			return chunk, r.err
		}
	}
}

// at gives a new node the line of another.
func at[T ast.PositionHolder](place ast.PositionHolder, node T) T {
	node.SetLine(place.Line())
	node.SetLastLine(place.LastLine())
	return node
}

// operate calls an operator with one value for each argument, and takes one result.
func operate(place ast.PositionHolder, name string, args ...ast.Expr) *ast.FuncCallExpr {
	for _, arg := range args {
		single(arg)
	}
	return at(place, &ast.FuncCallExpr{Func: variable(place, name), Args: args, AdjustRet: true})
}

// single makes a rewritten expression give one value.
func single(e ast.Expr) ast.Expr {
	if call, ok := e.(*ast.FuncCallExpr); ok {
		call.AdjustRet = true
	}
	return e
}

// spread passes on all of some expressions' values.
func spread(place ast.PositionHolder, args ...ast.Expr) *ast.FuncCallExpr {
	return at(place, &ast.FuncCallExpr{Func: variable(place, opSpread), Args: args})
}

func variable(place ast.PositionHolder, name string) ast.Expr {
	return at(place, &ast.IdentExpr{Value: name})
}

func assignment(place ast.PositionHolder, target, value ast.Expr) ast.Stmt {
	return at(place, &ast.AssignStmt{Lhs: []ast.Expr{target}, Rhs: []ast.Expr{value}})
}

// temporary declares the one local variable that no script can name.
func temporary(place ast.PositionHolder, value ast.Expr) ast.Stmt {
	return at(place, &ast.LocalAssignStmt{Names: []string{temporaryName}, Exprs: []ast.Expr{value}})
}

const temporaryName = "(temporary)"

// enter reports whether to go deeper. The caller must leave in any case.
func (r *rewriter) enter() bool {
	if r.depth++; r.depth > maxDepth || len(r.locals) > 5*maxDepth {
		r.err = errors.New("chunk has too many syntax levels or local variables")
	}
	return r.err == nil
}

func (r *rewriter) leave() { r.depth-- }

// declare brings names into scope, and returns the statements that box them.
func (r *rewriter) declare(place ast.PositionHolder, names []string) (boxing []ast.Stmt) {
	for i, name := range names {
		r.locals = append(r.locals, local{name, r.level})
		if r.boxed[name] && !slices.Contains(names[:i], name) {
			box := at(place, &ast.TableExpr{Fields: []*ast.Field{{Value: variable(place, name)}}})
			boxing = append(boxing, assignment(place, variable(place, name), spread(place, box)))
		}
	}
	return boxing
}

// isLocal notes the use of a name.
func (r *rewriter) isLocal(name string) bool {
	for _, l := range slices.Backward(r.locals) {
		if l.name == name {
			r.shared[name] = r.shared[name] || l.level < r.level
			return true
		}
	}
	r.catches = r.catches || name == "pcall" || name == "xpcall" || name == "_G"
	return false
}

// block rewrites statements that begin with some names in scope. The last expressions share their scope.
func (r *rewriter) block(names []string, stmts []ast.Stmt, last ...*ast.Expr) (out []ast.Stmt) {
	outer := len(r.locals)
	if len(stmts) > 0 {
		out = r.declare(stmts[0], names)
	}
	for _, s := range stmts {
		out = append(out, r.statement(s)...)
	}
	for _, e := range last {
		*e = r.expr(*e)
	}
	r.locals = r.locals[:outer]
	return out
}

// loop is block for a loop's body, which it begins with a variable for two reasons. The compiler
// misdirects a jump back to a jump. And a break closes the body's shared variables only if one
// of the outermost is shared, so in a body with closures this one is.
func (r *rewriter) loop(s ast.Stmt, names []string, stmts []ast.Stmt, last ...*ast.Expr) []ast.Stmt {
	before := r.functions
	body := r.block(names, stmts, last...)
	if r.functions > before {
		use := at(s, &ast.ReturnStmt{Exprs: []ast.Expr{variable(s, temporaryName)}})
		closure := at(s, &ast.FunctionExpr{ParList: new(ast.ParList), Stmts: []ast.Stmt{use}})
		body = slices.Insert(body, 0, temporary(s, operate(s, opMade, closure)))
	}
	return slices.Insert(body, 0, temporary(s, at(s, &ast.NilExpr{})))
}

func (r *rewriter) statement(stmt ast.Stmt) []ast.Stmt {
	defer r.leave()
	if !r.enter() {
		return nil
	}
	switch s := stmt.(type) {
	case *ast.AssignStmt:
		stmt = r.assign(s)
	case *ast.LocalAssignStmt:
		return r.declaration(s)
	case *ast.FuncDefStmt:
		target := s.Name.Func
		if target == nil {
			target = at(s, &ast.AttrGetExpr{Object: s.Name.Receiver, Key: at(s, &ast.StringExpr{Value: s.Name.Method})})
			s.Func.ParList.Names = slices.Insert(s.Func.ParList.Names, 0, "self")
		}
		return r.statement(assignment(s, target, s.Func))
	case *ast.FuncCallStmt:
		s.Expr = r.expr(s.Expr)
	case *ast.DoBlockStmt:
		s.Stmts = r.block(nil, s.Stmts)
	case *ast.WhileStmt:
		test := at(s, &ast.IfStmt{Condition: at(s, &ast.UnaryNotOpExpr{Expr: s.Condition}), Then: []ast.Stmt{at(s, &ast.BreakStmt{})}})
		s.Condition, s.Stmts = at(s, &ast.TrueExpr{}), r.loop(s, nil, append([]ast.Stmt{test}, s.Stmts...))
	case *ast.RepeatStmt:
		s.Stmts = r.loop(s, nil, s.Stmts, &s.Condition)
	case *ast.IfStmt:
		s.Condition, s.Then, s.Else = r.expr(s.Condition), r.block(nil, s.Then), r.block(nil, s.Else)
	case *ast.NumberForStmt:
		s.Init, s.Limit, s.Step, s.Stmts = r.number(s.Init), r.number(s.Limit), r.number(s.Step), r.loop(s, []string{s.Name}, s.Stmts)
	case *ast.GenericForStmt:
		r.exprs(s.Exprs)
		s.Exprs = []ast.Expr{spread(s, s.Exprs...)} // or the compiler would not pad them with nil
		s.Stmts = r.loop(s, s.Names, s.Stmts)
	case *ast.ReturnStmt:
		r.exprs(s.Exprs)
	case *ast.GotoStmt, *ast.LabelStmt:
		r.err = errors.New("there is no goto in Lua 5.1")
	}
	return []ast.Stmt{stmt}
}

// assign computes an assignment's tables, keys and values, and then stores the values from right to left, as
// Lua does. The compiler would use the variables as scratch space.
func (r *rewriter) assign(s *ast.AssignStmt) ast.Stmt {
	r.exprs(s.Rhs)
	if e, ok := s.Lhs[0].(*ast.AttrGetExpr); ok && len(s.Lhs)+len(s.Rhs) == 2 {
		return at(s, &ast.FuncCallStmt{Expr: operate(s, opAssign, r.expr(e.Object), r.expr(e.Key), s.Rhs[0])})
	}
	operands, values := at(s, &ast.LocalAssignStmt{}), at(s, &ast.LocalAssignStmt{Exprs: s.Rhs})
	if len(s.Lhs)+len(s.Rhs) > 2 {
		values.Exprs = []ast.Expr{spread(s, s.Rhs...)}
	}
	name := func(in *ast.LocalAssignStmt) ast.Expr {
		in.Names = append(in.Names, fmt.Sprint(temporaryName, len(operands.Names)+len(values.Names)))
		return variable(s, in.Names[len(in.Names)-1])
	}
	operand := func(e ast.Expr) ast.Expr {
		operands.Exprs = append(operands.Exprs, single(r.expr(e)))
		return name(operands)
	}
	var stmts []ast.Stmt
	for _, target := range s.Lhs {
		e, indexed := target.(*ast.AttrGetExpr)
		switch v, _ := target.(*ast.IdentExpr); {
		case indexed:
			stmts = append(stmts, at(s, &ast.FuncCallStmt{Expr: operate(s, opAssign, operand(e.Object), operand(e.Key), name(values))}))
		case v != nil && r.isLocal(v.Value):
			stmts = append(stmts, assignment(s, r.expr(v), name(values)))
		default:
			stmts = append(stmts, at(s, &ast.FuncCallStmt{Expr: operate(s, opSetGlobal, name(values))}))
		}
	}
	if stmts = append(stmts, values); len(operands.Names) > 0 {
		stmts = append(stmts, operands)
	}
	slices.Reverse(stmts)
	return at(s, &ast.DoBlockStmt{Stmts: stmts})
}

func (r *rewriter) declaration(s *ast.LocalAssignStmt) []ast.Stmt {
	// Only "local function", whose body sees its own name, is given a last line by the parser.
	if len(s.Exprs) == 1 && s.LastLine() != 0 {
		body := s.Exprs[0]
		s.Exprs = nil
		return append(r.declaration(s), r.statement(assignment(s, variable(s, s.Names[0]), body))...)
	}
	r.exprs(s.Exprs)
	return append([]ast.Stmt{s}, r.declare(s, s.Names)...)
}

func (r *rewriter) exprs(all []ast.Expr) {
	for i := range all {
		all[i] = r.expr(all[i])
	}
}

func (r *rewriter) expr(expr ast.Expr) ast.Expr {
	defer r.leave()
	if !r.enter() {
		return expr
	}
	switch e := expr.(type) {
	case *ast.IdentExpr:
		if r.isLocal(e.Value) && r.boxed[e.Value] {
			return at(e, &ast.AttrGetExpr{Object: e, Key: at(e, &ast.NumberExpr{Value: "1"})})
		}
	case *ast.NumberExpr:
		for len(e.Value) > 1 && e.Value[0] == '0' && isDigit(e.Value[1]) { // the machine would read it as octal
			e.Value = e.Value[1:]
		}
	case *ast.Comma3Expr:
		all := spread(e, at(e, &ast.Comma3Expr{}))
		all.AdjustRet = e.AdjustRet
		return all
	case *ast.AttrGetExpr:
		e.Object, e.Key = r.expr(e.Object), weighed(r.expr(e.Key))
	case *ast.TableExpr:
		return r.constructor(e)
	case *ast.FunctionExpr:
		r.level, r.functions = r.level+1, r.functions+1
		e.Stmts = r.block(e.ParList.Names, e.Stmts)
		r.level--
		return operate(e, opMade, e)
	case *ast.FuncCallExpr:
		if len(e.Method) > 4*shortBytes {
			r.err = errors.New("a method's name is too long")
		}
		e.Func, e.Receiver = r.callee(e.Func), r.expr(e.Receiver)
		r.exprs(e.Args)
	default:
		return r.operator(expr)
	}
	return expr
}

// callee rewrites the function of a call. No script can change the library, or the global that has it.
func (r *rewriter) callee(expr ast.Expr) ast.Expr {
	if e, ok := expr.(*ast.AttrGetExpr); ok {
		library, _ := e.Object.(*ast.IdentExpr)
		name, _ := e.Key.(*ast.StringExpr)
		if library != nil && name != nil && library.Value == "redis" && (name.Value == "call" || name.Value == "pcall") && !r.isLocal(library.Value) {
			return variable(e, "("+name.Value+")")
		}
	}
	return r.expr(expr)
}

func (r *rewriter) constructor(e *ast.TableExpr) ast.Expr {
	elements := 0
	for i, field := range e.Fields {
		if field.Key != nil {
			field.Key, field.Value = operate(e, opField, r.expr(field.Key)), single(r.expr(field.Value))
		} else {
			field.Value = r.expr(field.Value)
		}
		if call, ok := field.Value.(*ast.FuncCallExpr); field.Key == nil && (!ok || call.AdjustRet || i < len(e.Fields)-1) {
			elements++
		} else if elements > 0 && elements%lua.FieldsPerFlush == 0 { // the compiler would overwrite the last of them
			r.err = fmt.Errorf("line %d: a field or a last call may not follow exactly %d elements of a table", e.Line(), elements)
		}
	}
	return operate(e, opMade, e)
}

func (r *rewriter) operator(expr ast.Expr) ast.Expr {
	switch e := expr.(type) {
	case *ast.LogicalOpExpr:
		e.Lhs, e.Rhs = r.expr(e.Lhs), r.expr(e.Rhs)
	case *ast.RelationalOpExpr:
		if e.Lhs, e.Rhs = r.expr(e.Lhs), r.expr(e.Rhs); !isShort(e.Lhs) {
			e.Rhs = weighed(e.Rhs)
		}
	case *ast.StringConcatOpExpr:
		return operate(e, opConcat, r.expr(e.Lhs), r.expr(e.Rhs))
	case *ast.ArithmeticOpExpr:
		if e.Lhs, e.Rhs = r.expr(e.Lhs), r.expr(e.Rhs); e.Operator == "%" || !isNumeral(e.Lhs) || !isNumeral(e.Rhs) {
			return operate(e, opArithmetic(e.Operator), e.Lhs, e.Rhs)
		}
	case *ast.UnaryMinusOpExpr:
		e.Expr = r.number(e.Expr)
	case *ast.UnaryNotOpExpr:
		e.Expr = r.expr(e.Expr)
	case *ast.UnaryLenOpExpr:
		return operate(e, opLength, r.expr(e.Expr))
	}
	return expr
}

// number rewrites an expression, if there is one, that the machine would convert to a number.
func (r *rewriter) number(e ast.Expr) ast.Expr {
	if e = r.expr(e); e == nil || isNumeral(e) {
		return e
	}
	return operate(e, opNumber, e)
}

// isNumeral reports whether the compiler will fold a rewritten expression into a number, as Lua's does.
func isNumeral(e ast.Expr) bool {
	switch e := e.(type) {
	case *ast.NumberExpr, *ast.ArithmeticOpExpr:
		return true
	case *ast.UnaryMinusOpExpr:
		return isNumeral(e.Expr)
	}
	return false
}

// weighed makes an expression pay for being compared or hashed.
func weighed(e ast.Expr) ast.Expr {
	if isShort(e) {
		return e
	}
	return operate(e, opWeigh, e)
}

func isShort(expr ast.Expr) bool {
	if text, ok := expr.(*ast.StringExpr); ok {
		return len(text.Value) <= shortBytes
	}
	_, constant := expr.(ast.ConstExpr)
	return constant
}
