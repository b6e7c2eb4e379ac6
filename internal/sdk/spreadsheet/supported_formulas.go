package spreadsheet

import (
	"regexp"
	"slices"
	"strings"

	"github.com/xuri/efp"
)

// The workbook library returns 0 or a default for much that it cannot calculate, and so does a template that has not been filled.
// Its result therefore confirms a saved one only for the forms below. They have no condition, because the library differs on
// empty cells, letter case, the truth of a number and the precision of a comparison.

var (
	// scalarFunctions take single values, and the library calculates them as spreadsheet programs do, or fails.
	scalarFunctions = strings.Fields(`ABS CONCATENATE DATE DAY INT LEN MONTH NOW ROUND ROUNDDOWN ROUNDUP TODAY YEAR`)
	// aggregateFunctions also take ranges. The library ignores an error among their arguments.
	aggregateFunctions = strings.Fields(`MAX MIN SUM`)
	// exactLookupPattern matches the last argument with which VLOOKUP fails unless it finds its value.
	exactLookupPattern = regexp.MustCompile(`^(0|FALSE)$`)
	// wholeReferencePattern matches a text that is one reference.
	wholeReferencePattern = regexp.MustCompile(`^(?:` + referencePattern.String() + `)$`)
)

const lookupFunction = "VLOOKUP"

// findUnsupportedFormulas returns the set of the formulas whose result the library cannot confirm.
func findUnsupportedFormulas(formulas []formula) formulaSet {
	lookups := findDependents(formulas, func(candidate formula) bool { return strings.Contains(candidate.text, lookupFunction) })
	return findDependents(formulas, func(candidate formula) bool {
		if candidate.name != "" { // The library resolves only the name of a cell. A table's name stands before a bracket.
			return !wholeReferencePattern.MatchString(candidate.text) || strings.Contains(candidate.text, ":")
		}
		parser := efp.ExcelParser()
		tokens := parser.Parse(candidate.text)
		mayLoseError := slices.ContainsFunc(tokens, func(token efp.Token) bool {
			return token.TType == efp.TokenTypeFunction && slices.Contains(aggregateFunctions, token.TValue)
		}) && (strings.Contains(candidate.text, lookupFunction) || lookups.isReadBy(candidate))
		return candidate.isArray || mayLoseError || !areTokensSupported(tokens)
	})
}

func areTokensSupported(tokens []efp.Token) bool {
	type call struct {
		name          string // Empty for parentheses.
		argumentIndex int
	}
	calls := []call{{}}
	tokens = slices.Concat([]efp.Token{{}}, tokens, []efp.Token{{}})
	for index := 1; index < len(tokens)-1; index++ {
		previous, token, next, current := tokens[index-1], tokens[index], tokens[index+1], &calls[len(calls)-1]
		isSupported := true
		switch {
		case token.TSubType == efp.TokenSubTypeStart:
			calls = append(calls, call{name: token.TValue})
			isSupported = token.TType == efp.TokenTypeSubexpression || token.TValue == lookupFunction ||
				slices.Contains(scalarFunctions, token.TValue) || slices.Contains(aggregateFunctions, token.TValue)
		case token.TSubType == efp.TokenSubTypeStop:
			isSupported = len(calls) > 1 &&
				(current.name != lookupFunction || (current.argumentIndex == 3 && exactLookupPattern.MatchString(previous.TValue)))
			calls = calls[:len(calls)-1]
		case token.TType == efp.TokenTypeArgument:
			current.argumentIndex++
		case token.TSubType == efp.TokenSubTypeRange && strings.Contains(token.TValue, ":"):
			isWholeArgument := (previous.TType == efp.TokenTypeArgument || previous.TSubType == efp.TokenSubTypeStart) &&
				(next.TType == efp.TokenTypeArgument || next.TSubType == efp.TokenSubTypeStop)
			sheetName, _, hasSheet := strings.Cut(token.TValue, "!")
			isSupported = isWholeArgument && !strings.Contains(token.TValue, "[") && (!hasSheet || !strings.Contains(sheetName, ":")) &&
				(slices.Contains(aggregateFunctions, current.name) || (current.name == lookupFunction && current.argumentIndex == 1))
		case token.TSubType == efp.TokenSubTypeRange:
			isSupported = !strings.ContainsAny(token.TValue, "[#")
		case token.TType == efp.TokenTypeOperatorInfix && token.TSubType == efp.TokenSubTypeLogical:
			isSupported = false
		default:
			isSupported = token.TType != efp.TokenTypeUnknown &&
				!slices.Contains([]string{efp.TokenSubTypeError, efp.TokenSubTypeIntersection, efp.TokenSubTypeUnion}, token.TSubType)
		}
		if !isSupported {
			return false
		}
	}
	return true
}
