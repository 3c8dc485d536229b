//! Numbers as spreadsheets write them, in any locale.

/// Separators that only ever group thousands.
const GROUP_SEPARATORS: [char; 6] = [' ', '\u{a0}', '\u{202f}', '\'', '\u{2019}', '_'];
/// From here on, spreadsheets round a number and save it in scientific notation.
const EXPONENT_LIMIT: f64 = 1e11;

/// Returns the digits before and after the decimal separator of an unsigned number.
///
/// `1,250` and `1.250` mean 1250 in one locale and 1.25 in another, so they are refused, except
/// for the second if `is_point_decimal`.
pub fn split_number(text: &str, is_point_decimal: bool) -> Result<(String, String), String> {
    if let Some(expanded) = expand_exponent(text)? {
        return split_number(&expanded, true);
    }
    let number = text.strip_prefix('+').unwrap_or(text);
    let (whole, fraction) = match number.rfind(['.', ',']).map(|index| number.split_at(index)) {
        Some((whole, rest)) if !whole.contains(&rest[..1]) => {
            let is_decimal = is_point_decimal && rest.starts_with('.');
            if rest.len() == 4 && is_leading_group(whole) && is_digits(&rest[1..]) && !is_decimal {
                let fraction = &rest[1..];
                return Err(format!(
                    "{text:?} is ambiguous, because {:?} can be a decimal or a thousands \
                     separator; write {whole}{fraction} or {whole}.{fraction}0",
                    &rest[..1]
                ));
            }
            (whole, &rest[1..])
        }
        _ => (number, ""),
    };
    match remove_grouping(whole) {
        Some(whole) if is_digits(fraction) && whole.len() + fraction.len() > 0 => {
            Ok((whole, fraction.to_owned()))
        }
        _ => Err(format!("{text:?} is not an unsigned number")),
    }
}

/// Rewrites scientific notation, such as R's `1e-04`, as a plain decimal.
fn expand_exponent(text: &str) -> Result<Option<String>, String> {
    let value = text.contains(['e', 'E']).then(|| text.replace(',', ".").parse::<f64>().ok());
    match value.flatten() {
        Some(..0.0) | None => Ok(None),
        // Below the limit, `f64` prints exactly the digits of a value with four decimal places.
        Some(value @ ..EXPONENT_LIMIT) => Ok(Some(value.to_string())),
        Some(_) => Err(format!(
            "{text:?} is in scientific notation, which loses the digits of a long number; write it in full"
        )),
    }
}

fn remove_grouping(whole: &str) -> Option<String> {
    let Some(separator) = whole.chars().find(|character| !character.is_ascii_digit()) else {
        return Some(whole.to_owned());
    };
    let mut groups = whole.split(separator);
    let is_valid = (GROUP_SEPARATORS.contains(&separator) || ['.', ','].contains(&separator))
        && groups.next().is_some_and(is_leading_group)
        && groups.all(|group| group.len() == 3 && is_digits(group));
    is_valid.then(|| whole.replace(separator, ""))
}

fn is_leading_group(text: &str) -> bool {
    (1..=3).contains(&text.len()) && is_digits(text) && !text.starts_with('0')
}

fn is_digits(text: &str) -> bool {
    text.bytes().all(|byte| byte.is_ascii_digit())
}
