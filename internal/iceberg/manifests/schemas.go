package manifests

import (
	"fmt"

	"github.com/quarrystone/tamp/internal/iceberg/metadata"
)

// These are the Avro schemas of the table specification's version 2, less the optional fields that are never written.

type object = metadata.Object

func required(id int, name string, typ any) object {
	return object{"name": name, "type": typ, "field-id": id}
}

func optional(id int, name string, typ any) object {
	return object{"name": name, "type": []any{"null", typ}, "default": nil, "field-id": id}
}

func record(name string, fields ...object) object {
	return object{"type": "record", "name": name, "fields": append([]object{}, fields...)}
}

func byColumn(keyID int, value string) object {
	items := record(fmt.Sprintf("k%d_v%d", keyID, keyID+1), required(keyID, "key", "int"), required(keyID+1, "value", value))
	return object{"type": "array", "logicalType": "map", "items": items}
}

func entrySchema(shape *metadata.Shape, spec metadata.Spec) object {
	var partition []object
	for _, f := range shape.PartitionFields(spec) {
		var typ any = "int"
		switch f.Transform {
		case "identity":
			typ = shape.PartitionType()
		case "day":
			typ = object{"type": "int", "logicalType": "date"}
		}
		partition = append(partition, optional(f.ID, avroName(f.Name), typ))
	}
	return record("manifest_entry",
		required(0, "status", "int"), optional(1, "snapshot_id", "long"), optional(3, "sequence_number", "long"), optional(4, "file_sequence_number", "long"),
		required(2, "data_file", record("r2",
			required(134, "content", "int"), required(100, "file_path", "string"), required(101, "file_format", "string"),
			required(102, "partition", record("r102", partition...)), required(103, "record_count", "long"), required(104, "file_size_in_bytes", "long"),
			optional(110, "null_value_counts", byColumn(121, "long")),
			optional(125, "lower_bounds", byColumn(126, "bytes")), optional(128, "upper_bounds", byColumn(129, "bytes")))))
}

// avroName spells out the characters that Avro does not allow in a name.
func avroName(name string) (spelt string) {
	for i, r := range name {
		switch digit := '0' <= r && r <= '9'; {
		case digit && i == 0:
			spelt += "_" + string(r)
		case digit, r == '_', 'a' <= r && r <= 'z', 'A' <= r && r <= 'Z':
			spelt += string(r)
		default:
			spelt += fmt.Sprintf("_x%X", r)
		}
	}
	return spelt
}

var listSchema = string(metadata.JSON(record("manifest_file",
	required(500, "manifest_path", "string"), required(501, "manifest_length", "long"), required(502, "partition_spec_id", "int"), required(517, "content", "int"),
	required(515, "sequence_number", "long"), required(516, "min_sequence_number", "long"), required(503, "added_snapshot_id", "long"),
	required(504, "added_files_count", "int"), required(505, "existing_files_count", "int"), required(506, "deleted_files_count", "int"),
	required(512, "added_rows_count", "long"), required(513, "existing_rows_count", "long"), required(514, "deleted_rows_count", "long"),
	optional(507, "partitions", object{"type": "array", "element-id": 508, "items": record("r508",
		required(509, "contains_null", "boolean"), optional(518, "contains_nan", "boolean"), optional(510, "lower_bound", "bytes"), optional(511, "upper_bound", "bytes"))}))))
