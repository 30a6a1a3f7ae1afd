package io.chainfs.protocol;

import io.chainfs.protocol.message.AccessKey;
import io.chainfs.protocol.message.AccessKeyRequest;
import io.chainfs.protocol.message.ChangeObjectRequest;
import io.chainfs.protocol.message.CreateAccessKeyRequest;
import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.FileInfo;
import io.chainfs.protocol.message.ListAccessKeysResponse;
import io.chainfs.protocol.message.ListDirectoryResponse;
import io.chainfs.protocol.message.ListObjectsRequest;
import io.chainfs.protocol.message.ListPartsRequest;
import io.chainfs.protocol.message.ListPartsResponse;
import io.chainfs.protocol.message.ListUploadsRequest;
import io.chainfs.protocol.message.ListUploadsResponse;
import io.chainfs.protocol.message.ObjectName;

/** The metadata leader's methods for the S3 endpoint. All need feature level 5. */
public final class ObjectMethods {
  /** Needs read access, and fails with {@code FILE_NOT_FOUND} unless the key is an object. */
  public static final RpcMethod<ObjectName, FileInfo> GET_OBJECT_STATUS =
      new RpcMethod<>(190, "GetObjectStatus", Role.USER, ObjectName.parser(), FileInfo.parser());

  public static final RpcMethod<ListObjectsRequest, ListDirectoryResponse> LIST_OBJECTS =
      new RpcMethod<>(
          191,
          "ListObjects",
          Role.USER,
          ListObjectsRequest.parser(),
          ListDirectoryResponse.parser());
  public static final RpcMethod<ChangeObjectRequest, FileInfo> CHANGE_OBJECT =
      new RpcMethod<>(
          192, "ChangeObject", Role.USER, ChangeObjectRequest.parser(), FileInfo.parser());
  public static final RpcMethod<ListUploadsRequest, ListUploadsResponse> LIST_UPLOADS =
      new RpcMethod<>(
          193, "ListUploads", Role.USER, ListUploadsRequest.parser(), ListUploadsResponse.parser());
  public static final RpcMethod<ListPartsRequest, ListPartsResponse> LIST_PARTS =
      new RpcMethod<>(
          194, "ListParts", Role.USER, ListPartsRequest.parser(), ListPartsResponse.parser());
  public static final RpcMethod<CreateAccessKeyRequest, Empty> CREATE_ACCESS_KEY =
      new RpcMethod<>(
          195, "CreateAccessKey", Role.ADMIN, CreateAccessKeyRequest.parser(), Empty.parser());
  public static final RpcMethod<AccessKeyRequest, Empty> DELETE_ACCESS_KEY =
      new RpcMethod<>(
          196, "DeleteAccessKey", Role.ADMIN, AccessKeyRequest.parser(), Empty.parser());
  public static final RpcMethod<AccessKeyRequest, ListAccessKeysResponse> LIST_ACCESS_KEYS =
      new RpcMethod<>(
          197,
          "ListAccessKeys",
          Role.ADMIN,
          AccessKeyRequest.parser(),
          ListAccessKeysResponse.parser());

  /** Returns the key with its secret, or the default instance if it does not exist. */
  public static final RpcMethod<AccessKeyRequest, AccessKey> GET_ACCESS_KEY =
      new RpcMethod<>(
          198, "GetAccessKey", Role.NODE, AccessKeyRequest.parser(), AccessKey.parser());

  private ObjectMethods() {}
}
