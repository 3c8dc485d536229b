"""Converts between the annotated fields of a message class and their bytes."""

import struct
from dataclasses import MISSING, dataclass, fields
from enum import Enum
from typing import Annotated, Any, get_args, get_origin

from .symbols import decode_symbol, encode_symbol


@dataclass(frozen=True)
class Scalar:
    """The `struct` format of a field, and the wire value that means `None`."""

    format: str
    null_value: int | None = None


class Field:
    """A field of fixed length."""

    def __init__(self, name: str, annotation: Any) -> None:
        self.name = name
        is_scalar = get_origin(annotation) is Annotated
        self._type, self.scalar = get_args(annotation) if is_scalar else (annotation, Scalar("B"))
        self._is_enum = not is_scalar and issubclass(annotation, Enum)
        self._is_symbol = name == "symbol"
        self.is_wide_integer = self._type is int and self.scalar.format.endswith("s")
        self._struct = struct.Struct("<" + self.scalar.format)

    def encode_value(self, value: Any) -> bytes:
        """Returns the bytes of `value`. Raises `ValueError` unless they represent it exactly."""
        if self._is_symbol and isinstance(value, str) and not value.endswith("\0"):
            return encode_symbol(value)
        wire_value = value.encode("latin-1") if isinstance(value, str) else value
        if value is None:
            wire_value = self.scalar.null_value
        elif isinstance(value, Enum):
            wire_value = value.value
        try:
            if self.is_wide_integer:
                wire_value = value.to_bytes(self._struct.size, "little")
            encoded = self._struct.pack(wire_value)
            if self.decode_value(self._struct.unpack(encoded)[0]) == value:
                return encoded
        except (struct.error, OverflowError):
            pass
        description = "the value" if self._type is bytes else repr(value)
        raise ValueError(f"{description} is not a valid {self.name}")

    def decode_value(self, wire_value: Any) -> Any:
        """Converts what `struct` unpacked. Raises `ValueError` for an undefined value."""
        if self._is_enum:
            return self._type(wire_value)
        if self._is_symbol:
            return decode_symbol(wire_value)
        if self.is_wide_integer:
            return int.from_bytes(wire_value, "little")
        if self._type is str:
            return wire_value.rstrip(b"\0").decode("latin-1")
        if self._type is bool:
            if wire_value > 1:
                raise ValueError(f"{wire_value} is not a valid {self.name}")
            return bool(wire_value)
        return None if wire_value == self.scalar.null_value else wire_value


class Layout:
    """The layout of a message or group entry: a block of fields, then groups and texts."""

    def __init__(self, block_class: type[Any]) -> None:
        self.block_class = block_class
        self.fields: list[Field] = []
        self.groups: dict[str, Layout] = {}
        self.text_names: list[str] = []
        self._earlier_lengths: set[int] = set()
        for field in fields(block_class):
            if field.type is str:
                self.text_names.append(field.name)
            elif get_origin(field.type) is tuple:
                self.groups[field.name] = Layout(get_args(field.type)[0])
            else:
                if field.default is not MISSING:
                    self._earlier_lengths.add(self._create_struct().size)
                self.fields.append(Field(field.name, field.type))
        self.struct = self._create_struct()

    def _create_struct(self) -> struct.Struct:
        return struct.Struct("<" + "".join(field.scalar.format for field in self.fields))

    def encode_block(self, block: object) -> bytes:
        """Returns the fixed-length fields of `block`."""
        return b"".join([field.encode_value(getattr(block, field.name)) for field in self.fields])

    def decode_block(self, block: bytes) -> dict[str, Any]:
        """Returns the fixed-length fields by name, skipping those of later versions.

        The appended fields that an earlier release omits are 0.
        """
        if len(block) in self._earlier_lengths:
            block = block.ljust(self.struct.size, b"\0")
        pairs = zip(self.fields, self.struct.unpack_from(block), strict=True)
        return {field.name: field.decode_value(value) for field, value in pairs}
