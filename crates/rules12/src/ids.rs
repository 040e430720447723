//! Ids of objects and letters, as they were before any had a date.

use hopwire_model::letter::Letter;
use hopwire_model::schema::Type;
use hopwire_model::value::{Reader, Token};
use hopwire_model::{Call, ObjectId, Time};

use crate::hashes;

const SLOTS: u16 = 16_384;
const DATE_MARK: char = '~';

pub fn parse(text: &str) -> Option<ObjectId> {
    text.parse().ok().filter(|_| !text.contains(DATE_MARK))
}

/// Takes one value from `reader`, and says whether it is of this type.
pub fn admits(r#type: &Type, reader: &mut Reader) -> bool {
    match (r#type, reader.token()) {
        (Type::Array(element), Some(Token::Array { length })) => {
            (0..length).all(|_| admits(element, reader))
        }
        (Type::Bool, Some(Token::Bool(_)))
        | (Type::I64, Some(Token::Integer(_)))
        | (Type::String, Some(Token::String(_)))
        | (Type::Ref(_), Some(Token::Null)) => true,
        (Type::I32, Some(Token::Integer(number))) => i32::try_from(number).is_ok(),
        (Type::Ref(kind), Some(Token::String(id))) => {
            ObjectId::kind_of(id) == Some(kind) && !id.contains(DATE_MARK)
        }
        _ => false,
    }
}

/// `letter:TARGET_KIND.SLOT.LINE.REQUEST.NUMBER`, for the letter with that number among those of `call`.
pub fn of_letter(letter: &Letter, call: &Call, time: Time, number: usize) -> ObjectId {
    let (kind, slot) = (letter.target.kind(), slot(&letter.sender));
    let line = hashes::of(&(&letter.sender, &letter.target)).to_string();
    let request = hashes::of(&(&call.object, &call.caller, call.key.as_str())).0;
    let request = hashes::of(&(request.first_chunk::<16>().expect("it is longer"), time));
    let id = format!("letter:{kind}.{slot}.{line:.16}.{:.32}.{number}", request.to_string());
    id.parse().expect("a kind and these digits fit in a name")
}

/// The kind that says which program an object belongs to.
pub fn program_kind(object: &ObjectId) -> &str {
    letter_address(object).map_or_else(|| object.kind(), |(target_kind, _)| target_kind)
}

fn slot(object: &ObjectId) -> u16 {
    let placed_by = object.home().unwrap_or(object.as_str());
    let hashed = || (xxhash_rust::xxh3::xxh3_64(placed_by.as_bytes()) % u64::from(SLOTS)) as u16;
    letter_address(object).map_or_else(hashed, |(_, slot)| slot)
}

/// Its target's kind, and its slot.
fn letter_address(object: &ObjectId) -> Option<(&str, u16)> {
    let mut parts = object.as_str().strip_prefix("letter:")?.split('.');
    let address = (parts.next()?, parts.next()?.parse().ok().filter(|&slot| slot < SLOTS)?);
    u64::from_str_radix(parts.next()?, 16).ok()?;
    parts.nth(1)?.parse::<u16>().ok().map(|_| address)
}
