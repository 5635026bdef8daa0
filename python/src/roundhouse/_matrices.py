"""A dense matrix as a table of edges: each cell is a row, from its row's vertex to its column's."""

from typing import Any

import pyarrow as pa
import pyarrow.compute as pc

from ._columns import array_of, is_a
from ._roles import role_of

_SURE_SIZE = 4
"""An array with fewer rows may be an `edge_index`, and one with fewer columns a list of edges."""


def is_surely_matrix(edges: Any) -> bool:
    """Whether it is an array of numbers in a shape that no list of edges has. A tall one may be a wide list."""
    is_array = is_a(edges, "numpy", "ndarray") and edges.ndim == 2 and edges.dtype.kind in "iuf"
    return is_array and bool(_SURE_SIZE <= edges.shape[0] <= edges.shape[1])


def _is_of_another_size(first: Any, others: Any) -> bool:
    """Whether all of the `first` column is under half of every other cell, or over twice as much."""
    cells = others.select_dtypes("number").astype(float).to_numpy()
    cells = cells[abs(cells) < float("inf")]
    return bool(cells.size and (first.max() < cells.min() / 2 or first.min() > 2 * cells.max()))


def _ensure_no_column_of_ids(table: Any) -> None:
    """`read_csv` leaves the rows' ids in the first column, and numbers the rows from 0."""
    if not table.size or table.index.name is not None or table.index.dtype.kind not in "iu":
        return
    first, (label, *others) = table.iloc[:, 0], table.columns
    is_numbered = sorted(table.index) == list(range(len(table)))
    # What a filter leaves of those numbers looks like ids. Then only the column's name or size gives it away.
    stands_out = bool(others) and not str(label).isdecimal() and all(str(it).isdecimal() for it in others)
    may_be_ids = isinstance(label, str) and first.is_unique and first.dtype.kind in "iu"
    may_be_ids = may_be_ids and (is_numbered or stands_out or _is_of_another_size(first, table.iloc[:, 1:]))
    if may_be_ids or role_of(str(label)) in ("index", "src"):
        raise ValueError(
            f"the matrix's first column may hold the ids of its rows. If so, give table.set_index({label!r}). "
            "If the index has the ids, give table.rename_axis('row')"
        )


def cells_of(matrix: Any) -> tuple[dict[str, Any], pa.Array]:
    """The columns of all cells, and which of those have no edge."""
    import numpy

    if is_a(matrix, "pandas", "DataFrame"):
        if not (matrix.index.is_unique and matrix.columns.is_unique):
            raise ValueError("the matrix has an id twice, in its index or its columns")
        _ensure_no_column_of_ids(matrix)
        rows, columns = matrix.index.to_numpy(), matrix.columns.to_numpy()
        values = matrix.to_numpy() if all(kind.kind in "iuf" for kind in matrix.dtypes) else None
    elif is_a(matrix, "numpy", "ndarray") or isinstance(matrix, list | tuple):
        values = numpy.asarray(matrix)
        rows, columns = map(numpy.arange, values.shape if values.ndim == 2 else (0, 0))
    else:
        values = None
    if values is None or values.ndim != 2 or values.dtype.kind not in "iufO":
        raise ValueError(
            "a matrix has only numbers. It is a NumPy array, lists, or a pandas table with ids as its index"
        )
    entries = values.ravel().tolist() if values.dtype == object else values.ravel()
    if is_a(matrix, "numpy.ma", "MaskedArray"):
        entries = pa.array(entries, mask=numpy.ma.getmaskarray(matrix).ravel())
    entries = array_of({"weight": pa.array(entries, from_pandas=True)}, "weight")
    is_absent = pc.invert(pc.is_finite(entries)).fill_null(True)
    weights = pc.if_else(is_absent, pa.scalar(0).cast(entries.type), entries)
    return {"src": rows.repeat(len(columns)), "dst": numpy.tile(columns, len(rows)), "weight": weights}, is_absent
