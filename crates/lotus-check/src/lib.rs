//! History checker and naive reference book.
