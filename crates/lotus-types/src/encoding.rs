//! Appends `postcard` encodings to a vector.

use serde::Serialize;

/// Appends the encoding of `value` to `output`.
pub fn append_encoded<T: Serialize + ?Sized>(output: &mut Vec<u8>, value: &T) {
    postcard::serialize_with_flavor(value, Appender(output))
        .expect("encoding plain data into a vector cannot fail");
}

struct Appender<'a>(&'a mut Vec<u8>);

impl postcard::ser_flavors::Flavor for Appender<'_> {
    type Output = ();

    #[inline(always)]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline(always)]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        // Most integers and unused names are this short, and a call to `memcpy` would dominate.
        match *bytes {
            [] => {}
            [byte] => self.0.push(byte),
            [first, second] => self.0.extend_from_slice(&[first, second]),
            [first, second, third] => self.0.extend_from_slice(&[first, second, third]),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}
