package iso20022

import (
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"
	"unicode/utf8"

	"github.com/nalora/nalora/internal/sdk/spreadsheet"
	"github.com/nalora/nalora/protocol"
)

const (
	columnAccount = iota
	columnAddress
)

// maxAccountCharacters is the length of the longest account identifier, which is less than that of an address.
const maxAccountCharacters = 34

var (
	ibanPattern    = regexp.MustCompile(`^[A-Z]{2}\d\d[A-Z\d]{11,30}$`)
	accountColumns = []spreadsheet.Column{
		columnAccount: {Names: []string{"iban", "account", "accountnumber", "accountno"}, IsRequired: true},
		columnAddress: {
			Names: []string{"address"}, IsRequired: true, IsValue: spreadsheet.ResemblesAddress, IsRival: func(string) bool { return true },
		},
	}
)

// Accounts maps IBANs and other account numbers to addresses. The zero value has none.
type Accounts struct {
	addresses map[string]protocol.Address
	numbers   map[protocol.Address]string // The first of each address.
}

// normalizeAccount removes the spaces and the lower case of a printed IBAN.
func normalizeAccount(number string) string {
	return strings.ToUpper(strings.Join(strings.Fields(number), ""))
}

// hasValidCheckDigits applies the check of ISO 13616 to an IBAN that matches ibanPattern.
func hasValidCheckDigits(iban string) bool {
	remainder := 0
	for _, character := range iban[4:] + iban[:4] {
		if character <= '9' {
			remainder = (remainder*10 + int(character-'0')) % 97
		} else {
			remainder = (remainder*100 + int(character-'A') + 10) % 97
		}
	}
	return remainder == 1
}

// ReadAccounts reads a CSV file or a workbook with the columns iban and address.
func ReadAccounts(input io.Reader) (Accounts, error) {
	accounts := Accounts{addresses: map[string]protocol.Address{}, numbers: map[protocol.Address]string{}}
	err := spreadsheet.Read(input, accountColumns, func(row spreadsheet.Row) error {
		number := strings.Clone(normalizeAccount(row.Cells[columnAccount]))
		address, err := protocol.ParseAddress(row.Cells[columnAddress])
		switch earlier, isListed := accounts.addresses[number]; {
		case err != nil:
			return err
		case number == "":
			return errors.New("the IBAN is empty")
		case utf8.RuneCountInString(number) > maxAccountCharacters || !isXMLText(number):
			return fmt.Errorf("the account number is %.60q, expected at most %d printable characters", number, maxAccountCharacters)
		case ibanPattern.MatchString(number) && !hasValidCheckDigits(number):
			return fmt.Errorf("the IBAN %s has wrong check digits", number)
		case isListed && earlier != address:
			return fmt.Errorf("an earlier line maps %s to another address, %s", number, earlier)
		}
		if accounts.addresses[number] = address; accounts.numbers[address] == "" {
			accounts.numbers[address] = number
		}
		return nil
	})
	return accounts, err
}

// Account is an account as a message identifies it.
type Account struct {
	Number string // An IBAN or another identifier.
	Proxy  string // Version 09 has this longer field, which can hold an address.
}

// Resolve returns the address of account.
func (a Accounts) Resolve(account Account) (protocol.Address, error) {
	address, isListed := a.addresses[normalizeAccount(account.Number)]
	if !spreadsheet.ResemblesAddress(account.Proxy) {
		if !isListed {
			return address, fmt.Errorf("the account %.40q has no address; add it to the table that --accounts names", account.Number)
		}
		return address, nil
	}
	proxy, err := protocol.ParseAddress(account.Proxy)
	if err == nil && isListed && proxy != address {
		err = fmt.Errorf("the table maps %s to %s, but the message states %s", account.Number, address, proxy)
	}
	return proxy, err
}

// writeAccount writes the element name with the number of address, if it has one, and with the address itself as its proxy.
func (a Accounts) writeAccount(w *xmlWriter, name string, address protocol.Address, currencyCode string) {
	w.open(name)
	switch number := a.numbers[address]; {
	case ibanPattern.MatchString(number):
		w.writeText("Id/IBAN", number)
	case number != "":
		w.writeText("Id/Othr/Id", number)
	default:
		w.writeText("Id/Othr/Id", notProvided)
	}
	w.writeText("Ccy", currencyCode)
	w.writeText("Prxy/Id", address.String())
	w.close(name)
}
