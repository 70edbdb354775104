import re

import pytest


@pytest.fixture
def name(request: pytest.FixtureRequest) -> str:
    """A name for a table of the test's own."""
    return re.sub(r"\W", "_", request.node.name).lower()
