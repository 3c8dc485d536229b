//! Instrument, partition, session and publisher processes.
