package cli

import (
	"errors"
	"fmt"
	"reflect"
	"strconv"
	"unicode/utf8"

	"github.com/alecthomas/kong"
)

// valueMappers replace kong's own readers of numbers and text. Those take 010 for octal, and turn
// every byte that is not UTF-8 into the same character.
//
// A flag or an argument may have these tags:
//   - nonzero, if the command would take 0 to mean that it was not given;
//   - anyBytes, if it is a key or a file's name, which need not be UTF-8;
//   - mayBeEmpty, if empty text is a value of its own.
func valueMappers() []kong.Option {
	options := []kong.Option{kong.KindMapper(reflect.String, kong.MapperFunc(decodeText))}
	for _, kind := range []reflect.Kind{
		reflect.Int, reflect.Int32, reflect.Int64, reflect.Uint, reflect.Uint16, reflect.Uint32, reflect.Uint64,
	} {
		options = append(options, kong.KindMapper(kind, kong.MapperFunc(decodeNumber)))
	}
	return options
}

func decodeNumber(ctx *kong.DecodeContext, target reflect.Value) error {
	token, err := ctx.Scan.PopValue("number")
	if err != nil {
		return err
	}
	text, want := token.String(), "a whole number"
	if target.CanInt() {
		var n int64
		n, err = strconv.ParseInt(text, 10, target.Type().Bits())
		target.SetInt(n)
	} else {
		var n uint64
		n, err = strconv.ParseUint(text, 10, target.Type().Bits())
		target.SetUint(n)
		want += " of 0 or more"
	}
	switch {
	case errors.Is(err, strconv.ErrRange):
		return fmt.Errorf("%s is out of range", text)
	case err != nil:
		return fmt.Errorf("%q is not %s, in decimal digits", text, want)
	case target.IsZero() && ctx.Value.Tag.Has("nonzero"):
		return errors.New("it must be 1 or more")
	}
	return nil
}

// decodeText refuses empty text, which is what an unset variable gives. A command would take it for
// a flag that was left out, and that often means "everything".
func decodeText(ctx *kong.DecodeContext, target reflect.Value) error {
	token, err := ctx.Scan.PopValue("text")
	if err != nil {
		return err
	}
	switch text := token.String(); {
	case text == "" && ctx.Value.Name == "partition":
		return errors.New("it is empty, as from a variable that is not set; for the rows that have no partition, give --no-partition")
	case text == "" && !ctx.Value.Tag.Has("mayBeEmpty"):
		return errors.New("it is empty, as from a variable that is not set; give a value, or leave it out")
	case !utf8.ValidString(text) && !ctx.Value.Tag.Has("anyBytes"):
		return fmt.Errorf("%q is not UTF-8", text)
	default:
		target.SetString(text)
		return nil
	}
}

// checkRepeats refuses a second value for a flag that aims an action, since only the last would count.
func checkRepeats(parsed *kong.Context) error {
	seen := map[*kong.Flag]bool{}
	for _, step := range parsed.Path {
		flag := step.Flag
		if flag == nil || settable(flag) || flag.IsBool() || flag.IsCumulative() {
			continue
		}
		if seen[flag] {
			return usagef("--%s is given twice, and takes one value; run the command once for each", flag.Name)
		}
		seen[flag] = true
	}
	return nil
}
