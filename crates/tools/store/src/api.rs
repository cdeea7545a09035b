//! S3's operations in terms of the bucket. s3s does the parsing and checks the signatures.

use std::fs::File;
use std::io::{self, Seek, SeekFrom};
use std::sync::Arc;

use futures::TryStreamExt;
use node::bucket::{ONLY_IF_PRESENT, ONLY_IF_UNTOUCHED, WITNESS_HEADER};
use s3s::dto::{self, ETag, ETagCondition, StreamingBlob, Timestamp};
use s3s::{S3, S3Error, S3Request, S3Response, S3Result, s3_error};
use tempfile::NamedTempFile;
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufWriter};
use tokio_util::io::ReaderStream;

use crate::bucket::{self, Bucket, Condition, Tie, Version};
use crate::home::Home;
use crate::link::Link;
use crate::listing::Query;
use crate::reserve;
use crate::uploads::Uploads;

const CHUNK_BYTES: usize = 256 * 1024;
/// S3's own limit on one page of a listing.
const LISTED_ENTRIES_MAX: i32 = 1000;

pub struct Api {
    pub bucket_name: String,
    pub bucket: Arc<Bucket>,
    pub uploads: Uploads,
    pub received: Link,
    pub sent: Link,
    /// The bucket's, if it has an owner.
    pub home: Arc<Home>,
}

impl From<bucket::Error> for S3Error {
    fn from(error: bucket::Error) -> Self {
        match error {
            bucket::Error::NotFound => s3_error!(NoSuchKey),
            bucket::Error::ConditionFailed => s3_error!(PreconditionFailed),
            bucket::Error::UnusableKey(_) => s3_error!(InvalidArgument, "{error}"),
            bucket::Error::NotOurs(_) => s3_error!(AccessDenied, "{error}"),
            bucket::Error::Io(error) => disk_error(error),
        }
    }
}

fn disk_error(error: io::Error) -> S3Error {
    tracing::warn!("the store's disk failed a request: {error}");
    s3_error!(InternalError, "the store's disk failed: {error}")
}

impl Api {
    /// Runs `action` if the directory is the cluster's, and gives its outcome if it still is.
    async fn on_bucket<T: Send + 'static>(
        &self,
        name: &str,
        action: impl FnOnce(&Bucket) -> Result<T, bucket::Error> + Send + 'static,
    ) -> S3Result<T> {
        let home = self.home.clone();
        let guarded = move |bucket: &Bucket| {
            let objects = home.enter()?;
            let outcome = action(&bucket.in_directory(objects.as_ref()));
            home.enter()?;
            outcome
        };
        self.on_any_directory(name, guarded).await
    }

    /// Runs `action` off the async threads. It runs to its end even if the client goes away.
    async fn on_any_directory<T: Send + 'static>(
        &self,
        name: &str,
        action: impl FnOnce(&Bucket) -> Result<T, bucket::Error> + Send + 'static,
    ) -> S3Result<T> {
        self.check_name(name)?;
        let bucket = self.bucket.clone();
        Ok(tokio::task::spawn_blocking(move || action(&bucket))
            .await
            .map_err(S3Error::internal_error)??)
    }

    fn check_name(&self, name: &str) -> S3Result<()> {
        if name == self.bucket_name { Ok(()) } else { Err(s3_error!(NoSuchBucket)) }
    }

    async fn receive(&self, name: &str, body: Option<StreamingBlob>) -> S3Result<NamedTempFile> {
        let staged = self.on_any_directory(name, |bucket| Ok(bucket.stage()?)).await?;
        let Some(mut body) = body else { return Ok(staged) };
        let file = tokio::fs::File::from_std(staged.as_file().try_clone().map_err(disk_error)?);
        let mut writer = BufWriter::with_capacity(CHUNK_BYTES, file);
        while let Some(chunk) =
            body.try_next().await.map_err(|error| s3_error!(IncompleteBody, "{error}"))?
        {
            self.received.carry(chunk.len()).await;
            writer.write_all(&chunk).await.map_err(disk_error)?;
        }
        writer.flush().await.map_err(disk_error)?;
        Ok(staged)
    }

    /// Into memory, so that it takes no room on the disk yet.
    async fn receive_small(&self, body: Option<StreamingBlob>) -> S3Result<Vec<u8>> {
        let Some(body) = body else { return Ok(Vec::new()) };
        let bytes = body.map_ok(Vec::from).try_concat().await;
        let bytes = bytes.map_err(|error| s3_error!(IncompleteBody, "{error}"))?;
        self.received.carry(bytes.len()).await;
        Ok(bytes)
    }
}

enum Received {
    Small(Vec<u8>),
    Staged(NamedTempFile),
}

fn write_condition(
    if_match: Option<ETagCondition>,
    if_none_match: Option<ETagCondition>,
) -> S3Result<Condition> {
    match (if_match, if_none_match) {
        (None, None) => Ok(Condition::None),
        (None, Some(ETagCondition::Any)) => Ok(Condition::Absent),
        (Some(ETagCondition::Any), None) => Ok(Condition::Present),
        (Some(ETagCondition::ETag(tag)), None) => Ok(Condition::HasTag(tag.into_value())),
        _ => Err(s3_error!(
            NotImplemented,
            "a write takes If-Match or If-None-Match: *, and not both"
        )),
    }
}

fn check_read_condition(
    version: &Version,
    if_match: Option<ETagCondition>,
    if_none_match: Option<ETagCondition>,
) -> S3Result<()> {
    let holds = |condition: ETagCondition| {
        condition.as_etag().is_none_or(|tag| tag.value() == version.tag())
    };
    if !if_match.is_none_or(holds) {
        return Err(s3_error!(PreconditionFailed));
    }
    if if_none_match.is_some_and(holds) {
        return Err(s3_error!(NotModified));
    }
    Ok(())
}

fn e_tag(version: &Version) -> Option<ETag> {
    Some(ETag::Strong(version.tag()))
}

#[async_trait::async_trait]
impl S3 for Api {
    async fn head_bucket(
        &self,
        request: S3Request<dto::HeadBucketInput>,
    ) -> S3Result<S3Response<dto::HeadBucketOutput>> {
        self.check_name(&request.input.bucket)?;
        Ok(S3Response::new(Default::default()))
    }

    async fn get_bucket_versioning(
        &self,
        request: S3Request<dto::GetBucketVersioningInput>,
    ) -> S3Result<S3Response<dto::GetBucketVersioningOutput>> {
        self.check_name(&request.input.bucket)?;
        let mut response = S3Response::new(Default::default());
        response.headers.insert(WITNESS_HEADER, hyper::header::HeaderValue::from_static("true"));
        Ok(response)
    }

    async fn put_object(
        &self,
        request: S3Request<dto::PutObjectInput>,
    ) -> S3Result<S3Response<dto::PutObjectOutput>> {
        let input = request.input;
        let condition = write_condition(input.if_match, input.if_none_match)?;
        let received = match input.content_length.map(i64::cast_unsigned) {
            Some(..=reserve::OBJECT_BYTES_MAX) => {
                Received::Small(self.receive_small(input.body).await?)
            }
            _ => Received::Staged(self.receive(&input.bucket, input.body).await?),
        };
        let is_claim = self.home.directory.as_ref().is_some_and(|it| it.is_claimed_by(&input.key));
        let publish = move |bucket: &Bucket| match received {
            Received::Small(bytes) => bucket.publish_small(&input.key, &bytes, &condition),
            Received::Staged(staged) => bucket.publish(&input.key, staged, &condition),
        };
        let version = match is_claim {
            true => self.on_any_directory(&input.bucket, publish).await?,
            false => self.on_bucket(&input.bucket, publish).await?,
        };
        Ok(S3Response::new(dto::PutObjectOutput { e_tag: e_tag(&version), ..Default::default() }))
    }

    async fn copy_object(
        &self,
        request: S3Request<dto::CopyObjectInput>,
    ) -> S3Result<S3Response<dto::CopyObjectOutput>> {
        let input = request.input;
        let dto::CopySource::Bucket { bucket: source_bucket, key: source_key, .. } =
            input.copy_source
        else {
            return Err(s3_error!(NotImplemented));
        };
        self.check_name(&source_bucket)?;
        let copy = move |bucket: &Bucket| bucket.copy(&source_key, &input.key);
        let version = self.on_bucket(&input.bucket, copy).await?;
        let result = dto::CopyObjectResult {
            e_tag: e_tag(&version),
            last_modified: Some(version.modified.into()),
            ..Default::default()
        };
        Ok(S3Response::new(dto::CopyObjectOutput {
            copy_object_result: Some(result),
            ..Default::default()
        }))
    }

    async fn head_object(
        &self,
        request: S3Request<dto::HeadObjectInput>,
    ) -> S3Result<S3Response<dto::HeadObjectOutput>> {
        let input = request.input;
        let (_, version) =
            self.on_bucket(&input.bucket, move |bucket| bucket.read(&input.key)).await?;
        check_read_condition(&version, input.if_match, input.if_none_match)?;
        Ok(S3Response::new(dto::HeadObjectOutput {
            content_length: Some(version.size_bytes.cast_signed()),
            e_tag: e_tag(&version),
            last_modified: Some(version.modified.into()),
            ..Default::default()
        }))
    }

    async fn get_object(
        &self,
        request: S3Request<dto::GetObjectInput>,
    ) -> S3Result<S3Response<dto::GetObjectOutput>> {
        let input = request.input;
        let (mut file, version) =
            self.on_bucket(&input.bucket, move |bucket| bucket.read(&input.key)).await?;
        check_read_condition(&version, input.if_match, input.if_none_match)?;

        let size = version.size_bytes;
        let part = input.range.map(|range| range.check(size)).transpose()?;
        if part.as_ref().is_some_and(|part| part.is_empty()) {
            return Err(s3_error!(InvalidRange));
        }
        let content_range =
            part.as_ref().map(|part| format!("bytes {}-{}/{size}", part.start, part.end - 1));
        let part = part.unwrap_or(0..size);
        let length = part.end - part.start;
        file.seek(SeekFrom::Start(part.start)).map_err(disk_error)?;
        let body =
            ReaderStream::with_capacity(tokio::fs::File::from_std(file).take(length), CHUNK_BYTES);
        let link = self.sent.clone();
        let body = body.and_then(move |chunk| {
            let link = link.clone();
            async move {
                link.carry(chunk.len()).await;
                Ok(chunk)
            }
        });
        Ok(S3Response::new(dto::GetObjectOutput {
            body: Some(StreamingBlob::wrap(body)),
            content_length: Some(length.cast_signed()),
            content_range,
            e_tag: e_tag(&version),
            last_modified: Some(version.modified.into()),
            ..Default::default()
        }))
    }

    async fn delete_object(
        &self,
        request: S3Request<dto::DeleteObjectInput>,
    ) -> S3Result<S3Response<dto::DeleteObjectOutput>> {
        let input = request.input;
        if input.if_match.is_some() {
            return Err(s3_error!(NotImplemented, "this store has no conditional deletes"));
        }
        self.on_bucket(&input.bucket, move |bucket| bucket.delete(&input.key, None)).await?;
        Ok(S3Response::new(Default::default()))
    }

    async fn delete_objects(
        &self,
        request: S3Request<dto::DeleteObjectsInput>,
    ) -> S3Result<S3Response<dto::DeleteObjectsOutput>> {
        let input = request.input;
        let mut deleted = Vec::new();
        let objects = input.delete.objects;
        let named =
            |ending| objects.iter().find_map(|it| Some(it.key.strip_suffix(ending)?.to_owned()));
        let untouched = named(ONLY_IF_UNTOUCHED);
        let tie = named(ONLY_IF_PRESENT).map(|witness| Tie { witness, untouched });
        for object in objects {
            let (key, tie) = (object.key.clone(), tie.clone());
            let delete = move |bucket: &Bucket| bucket.delete(&key, tie.as_ref());
            self.on_bucket(&input.bucket, delete).await?;
            deleted.push(dto::DeletedObject { key: Some(object.key), ..Default::default() });
        }
        Ok(S3Response::new(dto::DeleteObjectsOutput {
            deleted: Some(deleted),
            ..Default::default()
        }))
    }

    async fn list_objects_v2(
        &self,
        request: S3Request<dto::ListObjectsV2Input>,
    ) -> S3Result<S3Response<dto::ListObjectsV2Output>> {
        let input = request.input;
        let shallow = match input.delimiter.as_deref() {
            None | Some("") => false,
            Some("/") => true,
            Some(_) => return Err(s3_error!(NotImplemented, "the only delimiter is '/'")),
        };
        let entries_max = input.max_keys.unwrap_or(LISTED_ENTRIES_MAX).clamp(1, LISTED_ENTRIES_MAX);
        let query = Query {
            prefix: input.prefix.clone().unwrap_or_default(),
            after: input.continuation_token.max(input.start_after).unwrap_or_default(),
            shallow,
            entries_max: entries_max as usize,
        };
        let listing = self.on_bucket(&input.bucket, move |bucket| bucket.list(&query)).await?;

        let key_count = listing.entries.len() as i32;
        let next = listing.entries.last().filter(|_| listing.truncated).map(|(key, _)| key.clone());
        let (mut objects, mut prefixes) = (Vec::new(), Vec::new());
        for (key, version) in listing.entries {
            match version {
                Some(version) => objects.push(dto::Object {
                    key: Some(key),
                    size: Some(version.size_bytes.cast_signed()),
                    e_tag: e_tag(&version),
                    last_modified: Some(Timestamp::from(version.modified)),
                    ..Default::default()
                }),
                None => prefixes.push(dto::CommonPrefix { prefix: Some(key) }),
            }
        }
        Ok(S3Response::new(dto::ListObjectsV2Output {
            name: Some(input.bucket),
            prefix: input.prefix,
            delimiter: input.delimiter,
            max_keys: Some(entries_max),
            key_count: Some(key_count),
            is_truncated: Some(listing.truncated),
            next_continuation_token: next,
            contents: Some(objects),
            common_prefixes: Some(prefixes),
            ..Default::default()
        }))
    }

    async fn create_multipart_upload(
        &self,
        request: S3Request<dto::CreateMultipartUploadInput>,
    ) -> S3Result<S3Response<dto::CreateMultipartUploadOutput>> {
        let input = request.input;
        self.check_name(&input.bucket)?;
        Ok(S3Response::new(dto::CreateMultipartUploadOutput {
            upload_id: Some(self.uploads.begin(input.key.clone())?),
            bucket: Some(input.bucket),
            key: Some(input.key),
            ..Default::default()
        }))
    }

    async fn upload_part(
        &self,
        request: S3Request<dto::UploadPartInput>,
    ) -> S3Result<S3Response<dto::UploadPartOutput>> {
        let input = request.input;
        let file = self.receive(&input.bucket, input.body).await?.into_temp_path();
        let tag = self.uploads.add_part(&input.upload_id, &input.key, input.part_number, file)?;
        Ok(S3Response::new(dto::UploadPartOutput {
            e_tag: Some(ETag::Strong(tag)),
            ..Default::default()
        }))
    }

    async fn complete_multipart_upload(
        &self,
        request: S3Request<dto::CompleteMultipartUploadInput>,
    ) -> S3Result<S3Response<dto::CompleteMultipartUploadOutput>> {
        let input = request.input;
        let condition = write_condition(input.if_match, input.if_none_match)?;
        let named = input.multipart_upload.and_then(|upload| upload.parts).unwrap_or_default();
        let named: Option<Vec<_>> = named
            .into_iter()
            .map(|part| Some((part.part_number?, part.e_tag?.into_value())))
            .collect();
        let parts = self.uploads.parts(
            &input.upload_id,
            &input.key,
            &named.ok_or_else(|| s3_error!(InvalidPart))?,
        )?;

        let key = input.key.clone();
        let join = move |bucket: &Bucket| {
            let mut staged = bucket.stage()?;
            for part in parts {
                io::copy(&mut File::open(part.as_ref())?, staged.as_file_mut())?;
            }
            bucket.publish(&key, staged, &condition)
        };
        let version = self.on_bucket(&input.bucket, join).await?;
        self.uploads.end(&input.upload_id);
        Ok(S3Response::new(dto::CompleteMultipartUploadOutput {
            bucket: Some(input.bucket),
            key: Some(input.key),
            e_tag: e_tag(&version),
            ..Default::default()
        }))
    }

    async fn abort_multipart_upload(
        &self,
        request: S3Request<dto::AbortMultipartUploadInput>,
    ) -> S3Result<S3Response<dto::AbortMultipartUploadOutput>> {
        self.check_name(&request.input.bucket)?;
        self.uploads.end(&request.input.upload_id);
        Ok(S3Response::new(Default::default()))
    }
}
