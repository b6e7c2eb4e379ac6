package cli

import (
	"context"
	"encoding"
	"errors"
	"fmt"
	"math/big"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/nalora/nalora/protocol"
)

// requireFlags marks flags of command as required.
func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
}

// addTextFlag adds a flag without a default value that parses into target.
func addTextFlag(command *cobra.Command, name string, target encoding.TextUnmarshaler, usage string) {
	command.Flags().Func(name, usage, func(text string) error { return parseText(target, text) })
}

// parseText also refuses a public key for which anyone can sign.
func parseText(target encoding.TextUnmarshaler, text string) error {
	err := target.UnmarshalText([]byte(text))
	if key, isKey := target.(*protocol.PublicKey); isKey && err == nil {
		return key.CheckOrder()
	}
	return err
}

// addKeyListFlag adds a repeatable flag that appends a public key to target.
func addKeyListFlag(command *cobra.Command, name string, target *[]protocol.PublicKey, usage string) {
	command.Flags().Func(name, usage, func(text string) error {
		*target = append(*target, protocol.PublicKey{})
		return parseText(&(*target)[len(*target)-1], text)
	})
}

// addNonceFlag adds --nonce. It refuses 0, which the SDK would replace with a new nonce.
func addNonceFlag(command *cobra.Command, target *uint64, usage string) {
	command.Flags().Func("nonce", usage, func(text string) (err error) {
		if *target, err = strconv.ParseUint(text, 10, 64); err != nil || *target == 0 {
			return errors.New("expected a positive integer")
		}
		return nil
	})
}

// decimalInteger restricts an integer flag to base 10. By itself, pflag reads 0100 as octal and 0x10 as hexadecimal.
type decimalInteger struct{ pflag.Value }

func (d decimalInteger) Set(text string) error {
	value, isDecimal := new(big.Int).SetString(text, 10)
	if !isDecimal {
		return errors.New("expected a decimal integer")
	}
	if d.Value.Set(value.String()) != nil {
		return fmt.Errorf("out of range for %s", d.Type())
	}
	return nil
}

var integerTypePattern = regexp.MustCompile(`^u?int\d*$`)

// makeIntegerFlagsDecimal applies decimalInteger to the integer flags of command and all its descendants.
func makeIntegerFlagsDecimal(command *cobra.Command) {
	command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
		if integerTypePattern.MatchString(flag.Value.Type()) {
			flag.Value = decimalInteger{flag.Value}
		}
	})
	for _, subcommand := range command.Commands() {
		makeIntegerFlagsDecimal(subcommand)
	}
}

// nonEmptyValue refuses an empty value, which an unset shell variable gives. Commands would treat it as an absent flag.
type nonEmptyValue struct{ pflag.Value }

func (v nonEmptyValue) Set(text string) error {
	if strings.TrimSpace(text) != "" {
		return v.Value.Set(text)
	}
	return errors.New("the value is empty; pass a value, or omit the flag")
}

// refuseEmptyFlags applies nonEmptyValue to the text flags of command and all its descendants. Only a reference can be empty.
func refuseEmptyFlags(command *cobra.Command) {
	command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
		if kind := flag.Value.Type(); (kind == "func" || strings.Contains(kind, "string") || strings.HasSuffix(kind, "Slice")) &&
			flag.Name != "reference" {
			// pflag omits the default of an empty list from the help only for its own types.
			flag.Value, flag.DefValue = nonEmptyValue{flag.Value}, strings.TrimPrefix(flag.DefValue, "[]")
		}
	})
	for _, subcommand := range command.Commands() {
		refuseEmptyFlags(subcommand)
	}
}

// positiveDuration is a pflag.Value.
type positiveDuration time.Duration

func (d *positiveDuration) Set(text string) error {
	duration, err := time.ParseDuration(text)
	if err != nil || duration <= 0 {
		return errors.New("expected a positive duration such as 30s, 10m or 24h")
	}
	*d = positiveDuration(duration)
	return nil
}

func (d *positiveDuration) String() string { return time.Duration(*d).String() }

func (*positiveDuration) Type() string { return "duration" }

// addDurationFlag adds a flag that accepts only positive durations.
func addDurationFlag(command *cobra.Command, target *time.Duration, name string, defaultValue time.Duration, usage string) {
	*target = defaultValue
	command.Flags().Var((*positiveDuration)(target), name, usage)
}

func parseMinorUnits(text string) (uint64, error) {
	amount, err := strconv.ParseUint(text, 10, 63)
	if err != nil || amount == 0 {
		return 0, fmt.Errorf("%w %.40q: expected a whole number of minor units from 1 to %d",
			protocol.ErrInvalidAmount, text, uint64(protocol.MaxAmount))
	}
	return amount, nil
}

// addTimeoutFlag adds --timeout, and returns the function that applies it to the context of command.
func addTimeoutFlag(command *cobra.Command) func() (context.Context, context.CancelFunc) {
	var timeout time.Duration
	addDurationFlag(command, &timeout, "timeout", defaultWalletTimeout, "how long to wait for the network")
	return func() (context.Context, context.CancelFunc) {
		return context.WithTimeoutCause(command.Context(), timeout, fmt.Errorf("--timeout of %s passed", timeout))
	}
}
