package metadata

import (
	"encoding/json"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// FormatVersion is the version of Iceberg's table format that every table has.
const FormatVersion = 2

// Every table has these.
var fixedProperties = map[string]string{
	"gc.enabled": "false", "commit.manifest-merge.enabled": "false", "write.format.default": "parquet",
	// Bounds need not be tight, and this keeps Spark from answering min and max from them.
	"write.metadata.metrics.default": "counts",
}

// These would have engines write outside the table's location, stage their snapshots, trust bounds, or read files otherwise than by field id.
var unsafeProperty = regexp.MustCompile(`^(write\.((data|metadata|folder-storage|object-storage)\.path|(py-)?location-provider\.impl|wap\..*|metadata\.metrics\..*)|` +
	`schema\.name-mapping\..*|encryption\..*)$`)

// readableCodecs has the values of each property with which the catalog can read what an engine writes.
var readableCodecs = map[string][]string{
	"write.avro.compression-codec":     {"gzip", "deflate", "uncompressed", "null"},
	"write.manifest.compression-codec": {"gzip", "deflate", "uncompressed", "null"},
	"write.parquet.compression-codec":  {"zstd", "snappy", "gzip", "brotli", "lz4_raw", "uncompressed", "none"},
}

// unambiguous spells Parquet's "lz4" as pyiceberg means it. Java would write Hadoop's older codec of that name.
func unambiguous(key, value string) string {
	if key == "write.parquet.compression-codec" && strings.EqualFold(value, "lz4") {
		return "lz4_raw"
	}
	return value
}

func isUnreadableCodec(key, value string) bool {
	return readableCodecs[key] != nil && !slices.Contains(readableCodecs[key], strings.ToLower(value))
}

// KeptProperties returns a new table's own properties as IcebergCreation has them. It refuses any that the table could not honour.
func KeptProperties(asked map[string]string) (string, error) {
	kept := map[string]string{}
	for _, key := range slices.Sorted(maps.Keys(asked)) {
		fixed, isFixed := fixedProperties[key]
		if key == "format-version" {
			fixed, isFixed = strconv.Itoa(FormatVersion), true
		}
		switch value := unambiguous(key, asked[key]); {
		case isFixed && !strings.EqualFold(value, fixed):
			return "", fmt.Errorf("the property %q is %q in every Tamp table, and cannot be %.100q", key, fixed, value)
		case isFixed:
		case unsafeProperty.MatchString(key):
			return "", fmt.Errorf("a Tamp table cannot have the property %.100q, so leave it out", key)
		case isUnreadableCodec(key, value):
			return "", fmt.Errorf("the catalog cannot read what engines write with %q set to %.100q, so leave it out, or choose one of %q", key, value, readableCodecs[key])
		default:
			kept[key] = value
		}
	}
	if len(kept) == 0 {
		return "", nil
	}
	return string(JSON(kept)), nil
}

// shownProperties returns all the properties of a table.
func shownProperties(creation *tampv1.IcebergCreation) (map[string]string, error) {
	var own map[string]string
	if text := creation.GetProperties(); text != "" {
		if err := json.Unmarshal([]byte(text), &own); err != nil {
			return nil, fmt.Errorf("its properties are no JSON object of strings: %w", err)
		}
	}
	all := map[string]string{}
	for key, value := range own {
		all[key] = unambiguous(key, value)
	}
	maps.DeleteFunc(all, isUnreadableCodec) // Earlier releases kept them.
	maps.Copy(all, fixedProperties)
	return all, nil
}
