package rowfile

import (
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
)

// betweenJSONRecords is what the parser passes over before a record.
const betweenJSONRecords = ", \t\r\n["

// readJSON takes objects one after another, on any number of lines each, or one array of them.
// Its parser refuses half a surrogate pair, which encoding/json would replace in silence.
func readJSON(s *source, array bool, add func([]field) error) error {
	decoder := jsontext.NewDecoder(s, jsontext.AllowDuplicateNames(true))
	fail := func(err error) error {
		return fmt.Errorf("line %d: %w", s.nextLine(betweenJSONRecords+"]"), explainJSON(err))
	}
	if array {
		if _, err := decoder.ReadToken(); err != nil {
			return fail(err)
		}
	}
	var record []field
	for !array || decoder.PeekKind() != ']' {
		token, err := decoder.ReadToken()
		switch {
		case err == io.EOF: //nolint:errorlint // An EOF that is wrapped means a record cut short.
			return nil
		case err != nil:
			return fail(err)
		case token.Kind() != '{':
			return fail(errors.New(`each row must be a JSON object, such as {"key": "a", "value": "b"}`))
		}
		if record, err = readFields(decoder, record[:0]); err != nil {
			return fail(err)
		}
		_, line, err := s.take(decoder.InputOffset(), betweenJSONRecords)
		if err != nil {
			return err
		}
		if err := add(record); err != nil {
			return fmt.Errorf("line %d: %w", line, err)
		}
	}
	if _, err := decoder.ReadToken(); err != nil {
		return fail(err)
	}
	if _, err := decoder.ReadToken(); err != io.EOF { //nolint:errorlint // As above.
		return fail(errors.New("unexpected text after the last row"))
	}
	return nil
}

// readFields reads the rest of an object that has been opened.
func readFields(decoder *jsontext.Decoder, record []field) ([]field, error) {
	for {
		name, err := decoder.ReadToken()
		if err != nil || name.Kind() == '}' {
			return record, err
		}
		f := field{name: name.String(), notString: decoder.PeekKind() != '"'}
		if f.notString {
			value, err := decoder.ReadValue()
			if err != nil {
				return nil, err
			}
			value = value.Clone()
			if err := value.Compact(); err != nil {
				return nil, err
			}
			f.text = string(value)
		} else {
			value, err := decoder.ReadToken()
			if err != nil {
				return nil, err
			}
			f.text = value.String()
		}
		record = append(record, f)
	}
}

func explainJSON(err error) error {
	if syntax, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		err = syntax.Err // Its byte offset is of less use than the line.
	}
	switch {
	case errors.Is(err, io.ErrUnexpectedEOF):
		return errors.New("the JSON ends too early; the file may be cut short, or the program that wrote it may have failed")
	case strings.Contains(err.Error(), "surrogate"):
		return fmt.Errorf("%w; give bytes that are not text as key_base64 or value_base64", err)
	case strings.Contains(err.Error(), "UTF-8"):
		return fmt.Errorf("%w; save the file as UTF-8", err)
	}
	return err
}
