import ast
from graphlib import TopologicalSorter
from pathlib import Path

import waypoint


def test_no_module_imports_itself_in_a_circle() -> None:
    """Imports that are only for types count too."""
    imports: dict[str, set[str]] = {}
    for path in Path(waypoint.__file__).parent.glob("*.py"):
        statements = [node for node in ast.walk(ast.parse(path.read_text())) if isinstance(node, ast.ImportFrom)]
        imports[path.stem] = {node.module or name.name for node in statements if node.level for name in node.names}
    assert "session" in imports["_commands"]
    TopologicalSorter(imports).prepare()
