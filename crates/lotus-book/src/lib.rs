//! Price-time order book.
