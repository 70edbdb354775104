import pytest

import tamp
from tamp._options import Options


def test_options_with_a_repeated_key_are_refused() -> None:
    text = '{"sort_by":["k"],"newest_wins":true,"version":"rev","version":null}'
    spec = {"name": "t", "format": "parquet", "merge_rule": "MERGE_RULE_NEWEST_WINS", "format_options": text}
    with pytest.raises(tamp.Error, match="given twice"):
        Options.of_table(spec)
